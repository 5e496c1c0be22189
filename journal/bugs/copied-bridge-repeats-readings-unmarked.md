# Two bridges on copies of one folder repeated readings with no mark
- State: fixed
- Kind: wrong
- Case: `copied-bridge-repeats-readings-unmarked`
- Found by: a tester (a model)
- Test: `TestABridgeOnACopiedFolderStandsBy`

**How it showed.** A folder was copied to a new machine, and the old one started again. The two took the session from each other for good.

**Cause.** The lease and the claim both go by a name that is kept in the folder, so each took the other's for its own.

**Fix.** A second lease is named after the folder, and held by the machine's boot and the folder's path. The copy stands by.
