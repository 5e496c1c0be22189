# A spare kept a time that the post had put back by under a minute
- State: fixed
- Kind: wrong
- Case: `names4/spare-keeps-a-time-that-the-post-has-corrected`
- Found by: an independent tester (a model)
- Test: `TestASpareHearsThatThePostsClockWasPutBackALittle`

**How it showed.** The post's clock was 50 s ahead, and was put right. Ten updates later it died. The stand-in dated its packets 50 s ahead, so a value for 45 s was gone after 7. After a split, the older value stood.

**Cause.** [An earlier fix](spare-under-a-minute-ahead-ends-values.md) passed over every packet that seemed under a minute late, since a disk might have stalled.

**Fix.** [The post's signed briefing tells the time](../what-a-starting-post-needs.md#the-posts-time). A post whose clock is set briefs its spares again within a second.

**Cost.** None.
