# A reader of the whole history delays a new tablet's exact state

- State: fixed
- Kind: promise
- Case: its test
- Found by: the first trials of pages
- Test: `TestANewTabletGetsTheStateWithoutTheHistory` in `internal/lab/sim`

**How it showed.** Under 300 packets a second on a link of 400, the state was whole in 12 s, and not exact after 100.

**Cause.** Each round trip for a page waited behind the history's queue. The search then took so long that there were newer pages, and each of those moved the place that the tablet had to read up to.

**Fix.** [History gives way to pages, and the goal stays put](../nearest-the-present-first.md). It now takes 3 s and 21 s.
