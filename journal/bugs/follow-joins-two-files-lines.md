# `publish --follow` joined one file's unfinished line to the next file's first
- State: fixed
- Kind: wrong
- Case: `connectors/follow-joins-two-files-lines`
- Found by: an independent tester (a model)
- Test: `TestFollowingEndsAnUnfinishedLineWithItsFile` in `internal/host/logtail`

**How it showed.** A logger died after `4,3.` and began its next file with `7,9.5`. The update was `4,3.7,9.5`.

**Cause.** The files were read as one run of bytes.

**Fix.** On leaving a file in the middle of a line, the follower ends the line and warns. It does not drop the line, since a whole one that lacks only its line end looks the same.

**Cost.** A line that really was cut is published as it stands.
