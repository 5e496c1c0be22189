# A site can stay at 40 after its shaped links have risen to 400
- State: fixed
- Kind: promise
- Case: `mesh/faster-links-stay-slow`
- Found by: an independent tester (a model)
- Test: `TestAShapedLinkThatGotFasterIsFoundUnderItsOldLoad` in `internal/protocol/link`

**How it showed.** Shaped links rose from 40 to 400 under a load of 300, and minutes later the site still got 40. The simulator's links are not shaped as Linux shapes them, so no test there saw it.

**Cause.** A link that was known to be shaped learnt a higher rate only after 128 frames beyond the old one. The post plans by the rate that links state, so it sent 41 to 43 a second, and those 128 took
40 to 100 s. A trace showed that one frame which a busy host had delayed by 2 ms also started the count again.

Two fixes made it far more likely, and were undone for a time: [the full shaped link](shaped-link-is-left-idle.md), and [the tighter search](search-plans-past-the-cut.md).

| code | runs that fail |
| --- | --- |
| The third release | 0 of 4 |
| Before those two and the trickle | 2 of 12 |
| With all three | 4 of 4 |
| Without the full link | 5 of 7 |
| Without the full link and the trickle | 6 of 6 |
| Without the governor's changes | 7 of 8 |
| Without the full link and the tighter search | 1 of 8 |
| Without the full link, and only the search's bound, or only its early end | 4 and 6 of 8 |

**Wrong guesses.** The tester and I blamed the full link alone. Four runs of each commit in order then seemed to blame the trickle, and I undid that for nothing. Next I blamed the rule that a shortfall keeps an empty queue from
starting a search: taking only that out changed nothing.

**Fix.** The meter no longer depends on the load to find out. A shaped link that has been three quarters full for 300 frames' time (4 to 15 s), with most frames passing at once, is padded until six in a row queue.
One late frame alone no longer restarts the count. With the tighter search back, 8 runs of 8 passed, and 8 of 8 with the full link too. The code before had just failed 3 of 10.

**What failed.** Forgetting the air time, and leaving the rest to the usual trains, was shorter. But a stall during a train then gave readings 4 to 250 times too high, and once 15% too low. Keeping the estimate until frames
contradict it has neither fault.

**Cost.** About eight padded frames in 300 on such a link, or as many as its bucket holds and eight more. They queue for up to eight frames' time, and a queue shorter than that drops some. Where a shaper's queue holds only two frames,
too few wait to show the new rate, and the link still learns it only from its load.
