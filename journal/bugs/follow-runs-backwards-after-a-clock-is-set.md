# `publish --follow` read its files backwards after a clock was set
- State: fixed
- Kind: wrong
- Case: `api/follow-runs-backwards-after-a-clock-is-set`
- Found by: an independent tester (a model)
- Test: `TestAClockThatIsSetBackDoesNotTurnTheFilesRound` in `internal/host/logtail`

**How it showed.** Readings 80 to 99 came before 60 to 79.

**Cause.** The times of two files decided whether the logger counts up or down.

**Fix.** Where the known files have moved decides that, and the position keeps it. Times count only until then, and only if all agree.
