# `publish --follow` lost the lines written to a log just after it was renamed
- State: fixed
- Kind: loss
- Case: `connectors/follow-drops-lines-at-logrotate`
- Found by: an independent tester (a model)
- Test: `TestFollowingStaysWithARenamedLogUntilANewerFileIsWritten` in `internal/host/logtail`

**How it showed.** logrotate renames the log, makes an empty one, and only then tells the logger. Three lines written in between were never published. A rerun read them, so its key was refused.

**Cause.** The follower left a file as soon as a newer one existed.

**Fix.** It leaves a file only once some newer one has a byte. Asking the kernel whether the old file is still open would not do: only the file's owner is told.

The follower may now be waiting on a file when that is compressed, so it passes over a compressed file that has the same time.

**Cost.** A quiet log's old file stays open longer. Two processes that write to the old file and the new at once can still have the old one's late lines missed; the runbook asks for one file at a time.
