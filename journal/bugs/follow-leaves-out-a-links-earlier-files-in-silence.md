# A first run of `publish --follow` on a link left out earlier files in silence
- State: fixed
- Kind: loss
- Case: none
- Found by: the author (a model) of an earlier fix
- Test: `TestAFirstRunTellsOfFilesThatALinkMayHaveLedTo` in `internal/host/logtail`

**How it showed.** The log was a link to `log_4_2026-02-01.csv`. A first run did not read `log_3_2026-01-31.csv`, and did not say so. The same went for `01/g-2026-01-31.log` beside a target in `02`, and for targets with no date.

**Cause.** [The fix for numbered neighbours](follow-publishes-a-numbered-neighbour.md) fixed every number before a target's date. Nothing looked for what that shut out.

**Fix.** A first run says how many files are named like the target but for a number, the first and the last, and how to publish them. It does not read them, since `gauge3` may be a station that `gauge4` has replaced, and those files look the same.

**Cost.** 89f110f read such files in the target's folder, and a neighbour's with them. The operator must now give them to `publish`. A neighbour's files get the warning too, unless the link's name has its station's number.
