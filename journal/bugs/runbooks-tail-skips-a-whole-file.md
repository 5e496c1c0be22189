# The runbook's `tail -F` skipped a whole file
- State: fixed
- Kind: promise
- Case: `runbook/runbooks-tail-skips-a-whole-file`, `runbook/runbooks-command-is-refused-after-a-new-file`
- Found by: an independent tester (a model)
- Test: `TestEveryOrdinaryRotationGivesEachLineOnceAndInOrder` in `internal/host/logtail`

**How it showed.** With the post down and two new files started, the middle one was never published. After any new file, running the same command again was refused.

**Cause.** `tail -F` follows a name. While `publish` was full it saw nothing of a file that came and went, and a rerun began at the present file though the key counts from the first.

**Fix.** `publish --follow` reads the older files and then the log. It looks for the next file only when it has finished the last, so waiting costs nothing.

No shell command could do it. Having `publish` read ahead into a temporary file would have kept `tail` moving, but a fast feeder would then fill the disk. Files are ordered by name, since copying to a spare loses their times.

**Cost.** One new flag.
