# An import into a small tablet may not fill a hole
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestAStickThatIsImportedIntoASmallTabletFillsAHole` in `internal/protocol/ledger`, which skips while it shows

A tablet keeps no more of a stick than its quota allows, and [says so](stick-on-a-small-tablet-fills-no-hole.md). It is stopped during the import, so it cannot ask which part the site lacks.

**Proof.** An import needs the tablet stopped, must keep to its quota or disk, and cannot count on the stick once it has ended. Take a stick with more old segments than that room.
The tablet and the stick are the same whatever the site loses meanwhile, so it leaves out the same segment S in every run. In the run where the site loses S, no node has it, and the hole stays.
Waiting brings a stopped tablet no news, and refusing the import fills no hole either. What remains is to say so, and to name the import that does work, which it does. No second reader has checked this.

**What this does not cover.** A running tablet could serve the stick to the mesh, and keep none of it. That would be a new way to import, and was not built.

Two testers (models) who had not written the proof uphold it only for a stopped tablet that could not know of the hole. Saving known holes, or serving the stick while the node runs, would mend the rest. Neither is built.
