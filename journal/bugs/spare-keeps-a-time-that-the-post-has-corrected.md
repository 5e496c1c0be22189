# A spare kept a time that the post had put back by under a minute
- State: fixed
- Kind: wrong
- Case: `names4/spare-keeps-a-time-that-the-post-has-corrected`
- Found by: an independent tester (a model)
- Test: `TestASpareHearsThatThePostsClockWasPutBackALittle`

**How it showed.** The post's clock was 50 s ahead, and was put right. Ten updates later it died. The stand-in dated its packets 50 s ahead, so a value for 45 s was gone after 7. After a split, the older value stood.

**Cause.** [An earlier fix](spare-under-a-minute-ahead-ends-values.md) passed over every packet that seemed under a minute late, since a disk might have stalled.

**Fix.** No packet is passed over. The newest gives a range for the post's time, from the last pulse that lacked it to the first that told of it. A spare whose clock is in that range uses it.
A pulse that says that the disk is failing does not narrow the range. A disk may stall for 10 s before it is called failing, so the range reaches up to 10 s further if earlier packets point there (`TestABriefStallOfThePostsDiskSetsNoStandInsTimeBack`).

**Weighed, and not built.** To take the newest packet as exact turns a right clock back by any stall or pause. To add 10 s to every range lets a spare that is 13 s ahead end values early.

**Cost.** If the post's clock is put back by under 10 s, a spare whose own clock is wrong goes on from the time before that.
