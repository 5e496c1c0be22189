# A crowd that had begun to overhear was held for 13 s to a pace that copies had set
- State: fixed
- Kind: promise
- Case: its test
- Found by: that test, when speakers' keys moved its timing
- Test: `TestADeafTabletDoesNotMakeTheStreamATrickle` in `internal/lab/sim`

**How it showed.** Sixteen tablets beside the post got 120 of 200 updates a second, with 2 seeds of 12.

**Cause.** The governor keeps near the last full cut while a slow tablet may have gone. It had measured that cut on copies.

**Fix.** It forgets that cut when the post begins to use the air. None of 12 seeds shows it now.

**Cost.** A slow tablet elsewhere that is away at just that moment may return to a longer backlog.
