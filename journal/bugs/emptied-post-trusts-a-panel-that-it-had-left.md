# An emptied post trusts a panel that it had left
- State: fixed
- Kind: wrong
- Case: takeover/emptied-post-trusts-a-panel-that-it-had-left
- Found by: a tester (a model)
- Test: `TestAPostThatHasForgottenAnythingDoesNotTrustAPanel` and `TestAnswersFromBeforeAPostLostItsDiskOpenNoTerm` in `internal/protocol/ledger`

**How it showed.** Three members were switched off, and the post went on with others. Its disk was emptied, and it was started beside those three. It called its term sure, and gave out number 2 though 21 were in use.

**Cause.** Only the post's own disk knew that the panel had been left.

**Fix.** A panel's answers count only for its [heirs](../heirs-of-a-panel.md), which are disks. An emptied or restored post is none, so it needs every member's answer.

**Cost.** With any tablet off, such a post waits for it, for a spare, or for `promote`.
