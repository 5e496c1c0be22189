# A warning of withheld updates outlasted every `republish`
- State: fixed
- Kind: wrong
- Case: `record5/republish-never-ends-its-warning`
- Found by: an independent tester (a model)
- Test: `TestARevokedPostTellsOfNothingThatItAloneHolds` in `internal/protocol/ledger`

**How it showed.** A post lost a split under load, and was revoked while it still ran. All its accepted updates came back, but the new post went on warning of 12 to 78 more, in 6 runs of 7. 89f110f did not.

**Cause.** On hearing of its own revocation, the old post told the mesh how far its term went, counting packets that it had signed and never sent. Its links then ended, so nobody could fetch those.

**Fix.** A revoked node tells of nothing. Whatever it accepted is on two other disks, which do. The tester's script then passed 4 runs of 4. It costs nothing.
