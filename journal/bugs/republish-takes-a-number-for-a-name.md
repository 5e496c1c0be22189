# `republish "#1"` meant the tablet named "1"
- State: fixed
- Kind: promise
- Case: `operator/republish-takes-a-number-for-a-name`
- Found by: an independent tester (a model)
- Test: `TestSiteRevokeDoesNotTakeANumberForAName` in `cmd/tidecast`

Names were compared by their folder names, which drop the "#". So the warning's own command failed. `site revoke "#1"` had the same mistake, and cannot be undone.

`republish` now looks only among members with something withheld: for the name as shown, then a number, then a name as typed. `site revoke` refuses such a word. It cost nothing.
