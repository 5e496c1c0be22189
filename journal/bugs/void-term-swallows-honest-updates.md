# Honest updates were withheld with the thief's term that had recovered them
- State: fixed
- Kind: loss
- Case: `branches/void-term-swallows-honest-updates`
- Found by: an independent tester (a model)
- Test: `TestUpdatesThatAVoidTermRecoveredAreRecoveredAgain` in `internal/protocol/ledger`, `TestAProvenBranchIsClaimedAgainIfItsProofIsUndone` in `internal/protocol/ledger/rescue`

**How it showed.** The true post's side met a stolen spare's, which recovered its 20 updates. Their holders deleted them. The revocation then arrived, and 0 of the 20 were in the stream.

**Cause.** The holder took its own history as proof. Any term can later turn out to be void, and a thief can mark whatever it likes as recovered, so only the first signatures can tell the two apart.

**Fix.** What a holder has proven moves to `recovered-*` files, named for the history that proved it. They are neither claimed nor counted. If that history is left and withheld, they go back on the shelf.

**A mistake on the way.** At first they went back whenever the proof left the history, which seemed simpler and safer. The audit's `promotion` story broke `prefix/origin` 43 times. A retry had been accepted in a term that was later stranded, and the older branch then gave it an origin that its publisher had never been told.

**Cost.** A branch is written once more, and takes its room until the log needs it. A node with no room keeps no copy, so the loss remains if every holder is that full.
