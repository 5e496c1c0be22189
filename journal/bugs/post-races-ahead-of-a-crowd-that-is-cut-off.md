# The post raced ahead of a crowd that had just been cut off
- State: fixed
- Kind: promise
- Case: campaign seeds 2305843009308694082 and 2305843009221794410
- Found by: the campaign
- Test: `TestAPostDoesNotRaceAheadOfACrowdThatHasJustGone`, `TestATrickleDoesNotGoBackToAFlowThatFewerTabletsShared`, and `TestTrialsThatOnceBrokeAPromise` with `long/2305843009221794410.yaml`

**How it showed.** A crowd with no useful group frames lost its one way in for 7 to 10 s. It was then up to 69 s late, which broke `admission`, `rate` and `delay`.

**Cause.** There were three.

1. After its slowest tablet has gone, the post keeps to three times the cut for a while. But only a search set that limit, and a full channel is never searched. So the post went from 11 a second to 460, and each packet later cost nine copies.
2. Each tablet asked the post to slow as late as its own intake allowed. A crowd shares its air unevenly, so the last ones ended up to 14 s late.
3. Once all had caught up, the trickle went back to its former flow, which was that of the site without the crowd. That jammed the channel just as the promises fell due.

**Fix.** A trickle to a crowd sets the limit too, and it applies once three of the tablets go unheard. A tablet in a crowd allows a quarter more time for its backlog. The former flow is shared among the tablets that there are now.

| each on its own seed and five others | keep every promise |
| --- | --- |
| Before | 2 of 12 |
| With the first and third | 11 of 12 |

With all three, the second trial keeps every promise on nine new seeds of nine, and the first on three of five. [Those misses are open](poor-cell-recovers-slowly.md).
A limit of 1.5 times the cut, and not 3, gained nothing.

**What it cost.** When such a crowd goes for good, the rest of the site gets 120 packets/s for 16 s, or three times the crowd's rate if that is more. The post also slows a little sooner for a crowd that returns.
