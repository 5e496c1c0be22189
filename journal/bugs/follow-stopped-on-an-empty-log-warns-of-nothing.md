# `publish --follow` said nothing of deleted files if it had stopped on an empty log
- State: fixed
- Kind: loss
- Case: `api/follow-stopped-on-an-empty-log-warns-of-nothing`
- Found by: an independent tester (a model)
- Test: `TestAStopOnAnEmptyLogHidesNoDeletedFile` in `internal/host/logtail`

**How it showed.** logrotate deleted 100 unread lines during a stop, and the next run gave no warning.

**Cause.** The warning needed a missing file that had the log's own name, and an empty log is not in the position.

**Fix.** It warns whenever old files have come and nothing joins them to the newest known one, or only a heading does.

**Cost.** It also warns if exactly the known file was deleted and nothing is lost, since that looks the same.
