# After a branch, the older of two values can stand if the posts' clocks differ, or the post restarts during the rescue
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestARestartedPostKnowsWhatItAcceptedAfterHearingOfABranch`, `TestARetryIsAsOldAsItsFirstCopyAtAnyLaterPost`, `TestAnySpareGoesOnFromThePostsTimeUntilItsClockIsSet`

**Cause.** The post knew only in memory which updates were retries, and when it had heard of a branch. After a restart, clocks decided what those had ordered. And a promoted spare dated its side by its own clock.

**Fix.** A retry's stranded copy is logged, with no number. When the post heard of a branch is saved with its high-water record, so before it accepts anything more.
[A promoted spare goes on from the post's time](promoted-spares-clock-expires-values.md), so both sides of a split start from one clock.

**Cost.** A retried update that still holds its subject crosses the air once more. The post's state grows by up to 1.5 KB during a rescue.
Clocks still order what nothing else does: see [the limits](../superseded-updates.md).
