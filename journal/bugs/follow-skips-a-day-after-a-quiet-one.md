# `publish --follow` skipped a day after a quiet one
- State: fixed
- Kind: loss
- Case: `api/follow-skips-a-day-after-a-quiet-one`
- Found by: an independent tester (a model)
- Test: `TestANewFileWithTheInodeOfACopyIsRead` in `internal/host/logtail`

**How it showed.** Under `copytruncate`, all 20 readings of `gauges.log.1` were left out, with no warning.

**Cause.** A file with only the heading was noted as a copy of the log. A later file got its inode and began with that heading, so it was taken for the copy.

**Fix.** A file is known by its inode and its time of birth. With no birth, a text that may recur must also have kept its size. A copy that grows is judged afresh.
