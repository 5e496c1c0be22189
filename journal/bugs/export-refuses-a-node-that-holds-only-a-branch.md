# A node that held only a branch had "nothing to export"
- State: fixed
- Kind: promise
- Case: `operator/export-refuses-a-node-that-holds-only-a-branch`
- Found by: an independent tester (a model)
- Test: `TestANodeThatHoldsOnlyABranchIsExported` in `internal/host/stick`

A tablet kept 200 accepted updates as a branch, and the new term had none. `export` refused it.

**Cause.** It looked only at the mark.

**Fix.** It refuses only a folder whose whole survey is empty, and which has no damage. See [the missing end](read-is-silent-about-a-missing-end.md). It costs nothing.
