# `publish --follow` skipped files if the clock went back before it had learnt their naming
- State: fixed
- Kind: loss
- Case: `record5/follow-learns-a-naming-after-the-clock-goes-back`
- Found by: an independent tester (a model)
- Test: `TestANamingIsLearntThoughTheClockWentBack`, `TestAnOrderThatNothingShowsIsSaid` in `internal/host/logtail`

**How it showed.** The logger's clock was set back a month while the command was stopped, before its first rotation to `gauges_1.log`. 72 of 120 lines were never published, with no warning. 89f110f has it too.

**Cause.** Files that were older by their times than the one that had been read were taken for an archive, and hidden for good.

**Fix.** An unbroken count gives the order, in the direction that needs the clock to be set back less often. Each file that is left out is named. See [a file's place in a log](../a-files-place-in-a-log.md).

**Cost.** One warning for each earlier file, when a naming is learnt. With names that are no count, a file from after the clock went back [can still be left out](follow-misses-lines-at-odd-rotations.md), with that warning.
