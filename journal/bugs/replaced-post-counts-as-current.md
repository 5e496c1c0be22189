# A post that was cut off, and its tablets, called themselves current for 5 s though a successor had accepted more
- State: fixed
- Kind: wrong
- Case: N100
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestNobodyBesideAReplacedPostCountsAsCurrentSinceItsSuccessorBegan` in `internal/lab/sim`, and `TestAPostThatIsReplacedDoesNotCountAsCurrent` in `internal/protocol/ledger`

At 89f110f the evidence was in bugs/simulator-charged-an-update-to-the-wrong-post (seed 551453).

**Cause.** An echo proves that the post had no successor when it sent that beat, but the post went by it for 5 s after it arrived.

**Fix.** The post dates its word by the latest beat or batch that two of its panel have answered. The pulse carries that age, and every node adds it to `stale_s`.
A shorter life for an echo would only have been another timer, since a promotion needs no silence. A forced promotion leaves the old post its panel, so that side counts as current in its own history.

**Cost.** One byte in a pulse, and a larger `stale_s`. These are its median and its highest, over 160 s at the end of a simulated chain of nine:

| stream | loss | before | after |
| --- | --- | --- | --- |
| none | none | 1.2 s, 1.6 s | 1.9 s, 2.4 s |
| none | 20% | 1.9 s, 4.3 s | 3.1 s, 6.6 s |
| 50 a second | none | 0.6 s, 0.8 s | 1.1 s, 1.5 s |
| 50 a second | 20% | 0.9 s, 1.7 s | 1.5 s, 2.9 s |

So in the second row a page says that it is out of date for 3% of the time.
