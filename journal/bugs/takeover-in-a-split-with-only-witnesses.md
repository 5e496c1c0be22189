# A takeover in a split repeats readings at a broker that allows only subscriptions
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestWithNoNotesATakeoverInASplitIsRefusedAndLosesNothing` in `test/bridges`

A [witness](read-only-broker-repeats-at-a-takeover.md) vouches for a mark in the stream. Across a split the successor cannot see that mark, so it publishes the readings that were on their way as new ones. None is lost.

**Fix.** The seal names the post and its term as well as the folder. A bridge that finds another folder's seal from another post or term, and is sent readings again, puts the seal back and stops.
It publishes, keeps and acknowledges none of them. Its message gives two ways on. The old folder has the offers, so with it the heal makes each reading one. Or the operator allows notes, and is told that those readings may come twice.

| Option | Outcome |
| --- | --- |
| The notes themselves in subscriptions, and no witnesses | A SUBACK is the same for a new subscription as for an old one. Only an UNSUBACK tells, so reading a bit erases it, and a kill before it is put back damages the note. A full page would also be 8,000 requests. Reasoned only. |
| A seal alone, refusing every other folder | Smaller, but it would refuse takeovers at one post, which witnesses make exact. Reasoned only. |
| Waiting for the heal | A destroyed post never heals, and a reading that it never took has no mark to wait for. Reasoned only. |
| Refusing at another post | Chosen. |

**Cost.** A successor cannot tell a dead post from a split. So at such a broker any change of post with readings on their way stops the bridge until an operator acts. The bridge warns of that at each start.
Meanwhile readings at QoS 0 are not received, and the broker keeps the others only up to its queue's limit.

**What is not refused.** With no whole seal a bridge cannot tell another folder's readings from its own, and publishes them: see [the limit](takeover-with-no-notes-and-no-witness.md).
