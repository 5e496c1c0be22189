# On a slow machine, a late map read older history before it had finished the newest
- State: fixed
- Kind: promise
- Case: `TestALateMapShowsTheNewestPictureFirst`, which failed once on a busy machine
- Found by: review
- Test: `TestASlowMachineReadsAllOfAStepBeforeAnOlderOne` in `internal/api/backfill`

**How it showed.** With the race detector and a campaign beside it, the map showed two of 800 units where they had been two reports earlier.

**Cause.** A look at 1,000 updates lasts 2.5 s. If some are left, and the node does not say that this reader waits, half of the rest is taken for lacking, since the node tells of one reader only.
On a slow machine the look just ran out of time. The numbers in the failure fit that exactly: the look ended 579 units into the last report.

**Fix.** A look that has made progress, while the node tells of no waiting reader at all, notes nothing as lacking. The reader rests, as after any turn, and goes on from there.

**The map's test** still leaned on the machine's speed. Six copies that shared one busy core, with the race detector, all ran out of their three minutes.
It now runs in virtual time, with the same stream and the same checks. It fails if the map does not leap, reads from the oldest, or takes steps of twice the length.

**Cost.** A machine that reads under 400 updates a second rests 1.5 s after each look. One that reads nothing at all in a look still guesses.
