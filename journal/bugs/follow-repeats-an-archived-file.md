# `publish --follow` repeated a file that was copied into the archive
- State: fixed
- Kind: wrong
- Case: `api/follow-repeats-an-archived-file`
- Found by: an independent tester (a model)
- Test: `TestACopyOfAnOldFileIsNotPublishedWheneverItComes` in `internal/host/logtail`

**How it showed.** `cp -p gauges.log.1 archive/` published its 100 lines again.

**Cause.** Only a copy of the log itself, or one of the same name, was seen to be a copy.

**Fix.** A copy of any known file is one. If the original has gone, the file is [judged by the post's list](../proving-a-line-new.md).
