# `site add` gave out a number that the post knew to be used
- State: fixed
- Kind: wrong
- Case: `operator/site-add-gives-a-number-the-post-knows-is-used`
- Found by: an independent tester (a model)
- Test: `TestSiteAddRefusesANumberThatTheNodeHasOnlyHeardToBeUsed` in `cmd/tidecast`

A promoted spare warned that its roster lacked a member. `site add` there, with an older key stick, gave that member's number to another tablet, and the new roster ended the warning.

The command asks the node whom it knows, and that list left out the numbers which the node had only heard of from another's roster. It has them now, so the command refuses the old stick. That costs nothing.
