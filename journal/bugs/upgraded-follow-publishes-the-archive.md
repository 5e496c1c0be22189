# After an upgrade, `publish --follow` published last month's archive
- State: fixed
- Kind: wrong
- Case: `upgrade/upgraded-follow-publishes-the-archive`
- Found by: an independent tester (a model)
- Test: `TestAnArchiveFromBeforeTheFirstRunIsLeftOut` in `internal/host/logtail`

**How it showed.** 200 old readings followed today's 100, with no word.

**Cause.** With no position, a file from before the first published line was taken as new.

**Fix.** A file that is older by both name and time is left out. The command names it, and says how to send it.
