# A spare that had been paused dated its updates in the past
- State: fixed
- Kind: wrong
- Case: `names4/paused-spare-falls-behind-the-time`
- Found by: an independent tester (a model)
- Test: `TestLateWordOfAPacketSetsNoStandInsTimeBack`

**How it showed.** Every clock was right. The post's last update was published while the spare was paused. When the spare stood in, its time was behind by the length of the pause.

**Cause.** It took a packet to have been made just before the first pulse that it heard tell of it.

**Fix.** The packet may have been made at [any time since the pulse before](spare-keeps-a-time-that-the-post-has-corrected.md).

**Cost.** Until the next packet, a spare that is ahead by less than the pause uses its own clock.
