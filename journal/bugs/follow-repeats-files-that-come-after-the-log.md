# `publish --follow` repeated old files that arrived after the log
- State: fixed
- Kind: wrong
- Case: `api/follow-repeats-files-that-come-after-the-log`
- Found by: an independent tester (a model)
- Test: `TestACopyOfAnOldFileIsNotPublishedWheneverItComes` in `internal/host/logtail`

**How it showed.** While `rsync` filled a new folder, 6,000 of 8,001 lines were published again.

**Cause.** The post was asked only at the start. Any file that came later was new.

**Fix.** Every file that no rotation proves new is [judged by the post's list](../proving-a-line-new.md), and again whenever it grows.

**Cost.** The post lists all of the key's lines each time.
