# `check` passed a run whose records were cut short
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestATableThatWasCutShortIsRefused` in `internal/lab/record`

**How it showed.** This was a lead. I cut each table of a finished run to half its rows. With `holds.csv`, `links.csv` or `prefixes.csv` cut, `check` still said that every promise was kept. With five others it blamed the
mesh for broken promises. A cut `faults.csv` would hide a crashed node.

**Cause.** The last beat vouches for all rows before it only on the disk that they were written to. Nothing vouched for a copy.

**Fix.** `run.json` counts each table's rows, and is replaced after the tables have been synced. So the count is never too high, even after a power cut. Records without counts load as before.

**Cost.** One more sync each second on a box of real processes. Whoever deletes rows on purpose must lower the count too.
