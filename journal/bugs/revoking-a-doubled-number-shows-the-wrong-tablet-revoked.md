# The status named the wrong one of two tablets with one number
- State: fixed
- Kind: wrong
- Case: `operator/revoking-a-doubled-number-shows-the-wrong-tablet-revoked`
- Found by: an independent tester (a model)
- Test: `TestRevokingFromAnOldCopyOfTheSiteCutsOffOnlyItsOwnTablet` in `cmd/tidecast`

Boat B was revoked, and the post said Boat A, since it looked the number up on its roster.

A revocation now carries the member's name. For an older one, the roster's name is used only if the keys agree. Cost: up to 64 bytes in each revocation.
