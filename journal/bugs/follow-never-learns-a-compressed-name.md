# `publish --follow` never learnt the name of a file that was compressed at once
- State: fixed
- Kind: loss
- Case: `api/follow-never-learns-a-compressed-name`
- Found by: an independent tester (a model)
- Test: `TestANameIsLearntThoughItsFileIsCompressedAtOnce` in `internal/host/logtail`

**How it showed.** With `olddir ../done` and `compress`, a stop over a rotation cost 50 of 91 lines.

**Cause.** It asked the kernel where the open file had gone. By then logrotate had compressed and deleted it.

**Fix.** It takes the deleted file's last name, and looks for its text in every file of that shape, compressed or not.
