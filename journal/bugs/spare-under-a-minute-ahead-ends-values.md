# A spare whose clock was under a minute ahead ended values early
- State: fixed
- Kind: wrong
- Case: `record3/spare-under-a-minute-ahead-ends-values`
- Found by: an independent tester (a model)
- Test: `TestAnySpareGoesOnFromThePostsTimeUntilItsClockIsSet`, `TestASpareHearsThatAQuietPostsClockWasPutRight`

**How it showed.** With a stand-in 55 s ahead, a value that was to last 60 s was gone after 11. And if a quiet post's clock had been put right, its stand-in brought the wrong time back.

**Cause.** A spare kept to its own clock within a minute of the post's. It learns the post's time only from packets.

**Fix.** The slack is 3 s, and what two clocks may have drifted since. To allow that, a packet is dated by the age of the pulse that told of it, and one that seems under a minute late is passed over, since a disk may have stalled. That last rule [was wrong, and is gone](spare-keeps-a-time-that-the-post-has-corrected.md).
A post that has a spare makes an empty packet when its clock is set.

**Cost.** One packet for each such setting.
