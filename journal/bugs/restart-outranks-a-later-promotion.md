# A restart on one side of a split outranks a later promotion on the other
- State: fixed
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestTheHighestTermWinsUntilTheOperatorSaysOtherwise` in `internal/protocol/ledger`

**How it shows.** One spare is promoted and restarts, so its term is 1000002. Another is promoted later, out of reach, with 1000001. The later wins when they meet, but the first one's updates have the later places.
A second promotion on the first side does the same, and so does a wrong clock.

**Cause.** A place is ordered by its term's count, and the two sides count apart.

**What was weighed.** A count from the time of day would order them, but it has 32 bits, and released sites have used them by the million. Ordering by the nonce's time first would put a post with a reset clock before its own earlier terms.
With wrong clocks no order can be right, since the sides share nothing else.

**Why no small change will do.** A post that has not heard of the other must take the next million, and a restart adds one. Programs that follow the released manual order by that count first, and an `origin` is where an update first stood. Those three give this order, so each cure breaks one:

| cure | what it breaks |
| --- | --- |
| A restart keeps its count, and takes a higher nonce | A restart raises the term by one. A second promotion still outranks. |
| A promotion's count goes by the time of day, within its million | A promotion goes to the next million. It wraps, and a second promotion still outranks. |
| The winner gives its own updates new origins as it recovers them | Readers that have seen them take them for new ones, and void terms are judged by origins. |

**Fix.** The fault was that the winner and the places went by two orders. Now [both go by the term](../the-panel.md#one-order-of-posts), so the post that wins always has the later places. That gives up the promise that the later promotion stands.
It does not put updates that were accepted apart into the order of real time, which nothing but the clocks could do.
