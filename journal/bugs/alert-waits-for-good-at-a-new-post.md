# An alert that was offered to a lost post waited for good at one that lacks old history
- State: fixed
- Kind: hang
- Case: `clients/alert-waits-for-good-at-a-new-post`
- Found by: an independent tester (a model)
- Test: `TestAnOfferThatCannotLieInAPostsMissingHistoryGoesAsNew` in `internal/api/bridge`

**How it showed.** No alert came in 45 s, while markers did.

**Cause.** The new post could not rule out that the offer lay in the history that it lacks.

**Fix.** An offer keeps how many updates the stream had when it was made. If the post turns it away, the bridge reads the stream from there. If it can read it all, and the offer is not in it, the offer goes as new.

**Wrong turns.** Remembering which offers had never been sent would not have helped one that really is in doubt.

**Cost.** About two seconds.
