# `publish --follow` repeated a dated backup
- State: fixed
- Kind: wrong
- Case: `api/follow-repeats-a-dated-backup`
- Found by: an independent tester (a model)
- Test: `TestADatedBackupIsNotPublished` in `internal/host/logtail`

**How it showed.** A rerun with no position published the 100 lines of `gauges-2030-01-31.log` again.

**Cause.** Files that were found together were not compared with each other, and a published line could be in only one file.

**Fix.** Both are allowed for. Of two files that are alike, the one in the log's series is the original.
