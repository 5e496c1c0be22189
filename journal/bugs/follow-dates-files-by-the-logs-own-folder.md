# `--follow` took a date in the log's own folder for that of each old file
- State: fixed
- Kind: loss
- Case: none
- Found by: CI, where a test failed about one time in eleven
- Test: `TestADateInTheLogsOwnFolderGivesNoFileItsTurn` in `internal/host/logtail`

**How it showed.** With counted names and a clock that was set back, two days were called older than the rest, and left out with a warning.

**Cause.** The whole path was searched for a date. The test's folder has a random number, which sometimes reads as seconds since 1970. All files then had the same day, and their times ordered them.

**Fix.** Only the part of the path that differs from the log's is searched. It costs nothing.
