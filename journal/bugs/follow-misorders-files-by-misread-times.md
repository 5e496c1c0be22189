# `publish --follow` read files out of turn if their lines had a 12-hour clock, or summer time ended
- State: fixed
- Kind: wrong
- Case: `names6/follow-misorders-files-by-misread-times`
- Found by: an independent tester (a model)
- Test: `TestTheTimesInTheLinesGiveNoFileItsTurn`, `TestALinksDatedFilesKeepTheirOrderWhenTheirTimesAreLost`, `TestNoStationsNumberOrKindOfClockLosesOrMovesALine` in `internal/host/logtail`

**How it showed.** With lines like `2026-01-10 04:00:00 PM` and plain logrotate, a first run gave `.1` before `.2`. A stop over the end of summer time gave lines 0-9, 15-24, 10-14. Nothing was said. No release has it.

**Cause.** [An earlier fix](follow-misorders-names-that-wrap-round.md) believed one line of each file over both the names and the files' times, and dropped its zone and AM or PM.

**Fix.** The lines no longer give any file its turn. A date that begins with the year, or a count of seconds, does so in a learnt name too, and the files' times order one day's files.
The lines still tell a neighbour's files by overlapping times, but not with AM or PM, nor from one zone to another.

**Cost.** If names start again and a copy has lost the files' times, the order is not known. It warns if the two disagree, now on a first run too.
Without the lines, the tester's `.%m%d%H` went out of turn at New Year if the log's own time was the older. Names that go on from the last known file now bear the times out (`TestNamesStartAgainThoughTheClockWentBackAfterThem`).
