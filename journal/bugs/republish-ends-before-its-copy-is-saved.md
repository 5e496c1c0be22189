# `republish` succeeded before its copy was on the disk
- State: fixed
- Kind: promise
- Case: none
- Found by: review
- Test: `TestACopyThatIsSavedOutlastsAPowerCut` in `internal/protocol/ledger`

**How it showed.** In the test the holders have left, and the post loses power just after `republish`. The ruling survived and the copy did not, so the updates stayed owed until a holder came back.

**Cause.** The command waited for the ruling to be saved. The copy was written up to 2 s later, and a failure to write it was not reported.

**Fix.** The copy is synced at once, and the command waits for both, or fails. The ruling is still signed first: a crash between the two fails the command, and the holders still have the packets.

**Cost.** One more sync for each `republish`.
