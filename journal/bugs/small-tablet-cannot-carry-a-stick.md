# An import into a small tablet may not fill a hole
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestAStickThatIsImportedIntoASmallTabletFillsAHole` in `internal/protocol/ledger`, which skips while it shows

A tablet keeps no more of a stick than its quota allows, and [says so](stick-on-a-small-tablet-fills-no-hole.md). It is stopped during the import, so it cannot ask which part the site lacks.

Take two runs in which the site loses different segments while the tablet is off. The tablet and the stick are the same in both, so it keeps the same segments, and in one of the runs those are the wrong ones.

A hole that is larger than the quota cannot be carried at all. So no import into a stopped tablet can keep this promise.

**Why it is open.** A running tablet could serve the stick to the mesh, and keep none of it. That would be a new way to import, and was not built.
