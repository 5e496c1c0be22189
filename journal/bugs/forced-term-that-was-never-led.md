# The simulator missed a forced term whose post died before leading it
- State: fixed
- Kind: wrong
- Case: campaign seed 95000406
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

The checker said that a reader was told of a branch which nothing could have made. The notice was right. The post and a spare had been off for 15 s, and a third disk was wiped. Another spare saved a forced opening,
and lost power before it led. It spread that term when it restarted, 0.1 s before it led the next. The simulator recorded a forced term only once it was led.

It now also records one in which its holder starts, unless it has recorded that term before. A branch still needs both a forced term and an occasion for one.
