# A spare that had been paused dated its updates in the past
- State: fixed
- Kind: wrong
- Case: `names4/paused-spare-falls-behind-the-time`
- Found by: an independent tester (a model)
- Test: `TestALateBriefingSetsNoStandInsTimeBack`

**How it showed.** Every clock was right. The post's last update was published while the spare was paused. When the spare stood in, its time was behind by the length of the pause.

**Cause.** It took a packet to have been made just before the first pulse that it heard tell of it.

**Fix.** [The post's signed briefing tells the time](../what-a-starting-post-needs.md#the-posts-time). The post read its clock between the question and the answer.

**Cost.** None.
