# `--follow` repeated a day when a quiet one was deleted
- State: fixed
- Kind: wrong
- Case: `clients2/follow-repeats-a-day-when-a-quiet-one-expires`
- Found by: an independent tester (a model)
- Test: `TestADeletedQuietDayClaimsNoLaterFile` in `internal/host/logtail`

**How it showed.** The rotation that deleted a quiet day's file had the newest day's 50 readings published again.

**Cause.** The deleted file, which was only a dated heading, claimed the log's compressed copy before the log could.

**Fix.** As for [a day like a deleted one](follow-skips-a-day-like-a-deleted-one.md). A text with which another known file begins may recur, however many dates it has.

**Cost.** None beyond that fix's.
