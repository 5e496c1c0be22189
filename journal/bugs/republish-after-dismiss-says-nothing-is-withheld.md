# A dismissed member's name stopped working after `site add`
- State: fixed
- Kind: wrong
- Case: `operator/republish-after-dismiss-says-nothing-is-withheld`
- Found by: an independent tester (a model)
- Test: `TestAPromotionThatTheRevokingNodeMissedIsWithheldUntilItIsRepublished` in `cmd/tidecast`

Names came from the roster, and a new roster leaves the revoked out. `republish` then said that nothing was withheld.

The name now comes with the revocation, so every node has it for good. Keeping the revoked on the roster would have changed that file's format, and helped no tablet. A name that
matches nobody is answered with all who can be ruled on, the dismissed included.
