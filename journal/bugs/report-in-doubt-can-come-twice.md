# At a post that lacks history, a report in doubt can come twice, marked `may_repeat`
- State: open
- Kind: wrong
- Case: its tests
- Found by: a second reader (a model), as the cost of two fixes
- Test: `TestAKeyedReportFromAnEmptyDiskIsNotTakenForNew` and `TestARoutineReportThatOnlyAKeeperHadWaitsBrieflyForLostHistory` in `internal/protocol/uplink`, which pin it

`reports` promises each report once. A post that cannot read the history in which a first copy may lie publishes the report with the mark, under the same name, since it may not hold up an SOS.
Any other routine report in doubt waits for that history, and holds up its tablet's later ones. The promise grants neither the repeat nor the wait.

[One entry](keyed-report-comes-twice-from-an-empty-disk.md) has a proof for an SOS, which no second reader has upheld. [Another](kept-note-holds-up-a-boats-positions.md) names a way to spare most routine reports the mark.
