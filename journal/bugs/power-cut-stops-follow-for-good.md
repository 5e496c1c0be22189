# After a power cut, `publish --follow --key` was refused for good, or dropped new lines
- State: fixed
- Kind: loss
- Case: `clients/power-cut-stops-follow-for-good`, `operator/power-cut-stops-the-runbooks-follow-for-good`
- Found by: an independent tester (a model)
- Test: `TestAPowerCutTakesNoFollowedLineOutOfItsFile` in `internal/host/logtail`, and `TestAPowerCutTakesNoLineOfStandardInputOutOfItsFile` in `cmd/tidecast`

**How it showed.** On ext4, a power cut took the last 20 lines out of a log after they had been published. Every later run of the runbook's command was refused. If the lines were all equal,
20 new ones passed for repeats, and nothing was said. Two testers found it apart.

**Cause.** A key knows a line by its place in the input, and the command published bytes that were only in the page cache.

**Fix.** What is read from a file is synced before it is used, and the file's folder the first time. That goes for `--follow`, for lines that come late to an old file, and for `publish < FILE`.
If the sync fails, the command stops and says so.

**Cost.** One sync each time the file is seen to have grown. The command cannot do this for a file at the other end of a pipe.
