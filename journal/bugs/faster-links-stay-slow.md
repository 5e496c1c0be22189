# A site can stay at 40 after its shaped links have risen to 400
- State: open
- Kind: promise
- Case: `mesh/faster-links-stay-slow`
- Found by: an independent tester (a model)
- Test: `test/open/links/faster-links-stay-slow.py`

**How it shows.** Shaped links rise from 40 to 400 under a load of 300, and minutes later the site still gets 40. The simulator's links are not shaped as Linux shapes them, so no test there sees it.

**Cause.** By reading, a link that is known to be shaped learns a higher rate only after 128 frames beyond the old one. The post sends those only while its plan is above the cut.

Two fixes made it far more likely, and were undone: [the full shaped link](shaped-link-is-left-idle.md), and [the tighter search](search-plans-past-the-cut.md).

| code | runs that fail |
| --- | --- |
| The third release | 0 of 4 |
| Before those two and the trickle | 2 of 12 |
| With all three | 4 of 4 |
| Without the full link | 5 of 7 |
| Without the full link and the trickle | 6 of 6 |
| Without the governor's changes | 7 of 8 |
| Without the full link and the tighter search, as now | 1 of 8 |
| Without the full link, and only the search's bound, or only its early end | 4 and 6 of 8 |

**Wrong guesses.** The tester and I blamed the full link alone. Four runs of each commit in order then seemed to blame the trickle, and I undid that for nothing. Next I blamed the rule that a shortfall keeps an empty queue from
starting a search: taking only that out changed nothing.

**Left to try.** Measure a shaped link again when it has been nearly full for some seconds and no frame has queued. Give the simulator a link that is shaped so.
