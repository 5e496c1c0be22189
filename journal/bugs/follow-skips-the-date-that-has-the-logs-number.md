# `publish --follow 12.log` skipped the files of the 12th
- State: fixed
- Kind: loss
- Case: `names6/follow-skips-the-date-that-has-the-logs-number`
- Found by: an independent tester (a model)
- Test: `TestADateThatHasTheLogsNumberIsRead`, `TestAYearInTheLogsPathLetsTheMonthsVary`, `TestNoStationsNumberOrKindOfClockLosesOrMovesALine` in `internal/host/logtail`

**How it showed.** `12.log` was rotated to `2026/01/09.log`, and after a stop the 12th's lines were never published. `01.log`, rotated to `2026-01-29_01.log`, lost every missed day of February. Nothing was said. No release has it.

**Cause.** [The fix for numbered neighbours](follow-publishes-a-numbered-neighbour.md) cut each name at the first place where the log's number stood, even if that was its day or month. The warning of unlisted files used the same cut.

**Fix.** The number is fixed only where the learnt name has it, and never inside that name's date. It is not fixed in a folder's name if the file's name has it. The warning fixes no bare number, so it names what is left out.
A like mistake kept months' folders from varying if the year also stood earlier in the log's own path. Only the start that the two paths share is now set aside.

**Cost.** The only name that was seen may have the number by chance, as `2026/01/12.log` has for `12.log`. That looks just like a station's monthly file, so the other days of a stop are named and left out until one more rotation is seen.
After a missed rotation, a log that is named by a bare number names its neighbours' newer files too.
