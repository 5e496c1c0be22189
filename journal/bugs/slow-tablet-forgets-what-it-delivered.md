# A slow tablet's `delivered` fell to 0 when the post restarted
- State: fixed
- Kind: wrong
- Case: `record1/slow-tablet-forgets-what-it-delivered`
- Found by: an independent tester (a model)
- Test: `TestANewTermTakesBackNothingThatWasDelivered` in `internal/protocol/ledger`

**How it showed.** It fell from 80,100 to 0, and was too low for 5 s.

**Cause.** Each term's stream started from nothing, and the slow card had dropped the packet that said how far it went.

**Fix.** The count is carried over, if the new term shares that history and its mark.

**Cost.** None.
