# An export of a running node blamed signatures for a branch that had moved
- State: fixed
- Kind: promise
- Case: `TestAnExportHasABranchThatIsRecoveredWhileItRuns`, on a slow disk
- Found by: review
- Test: `TestAnExportHasABranchThatIsShelvedAndRecoveredWhileItRuns` in `internal/node`

**How it showed.** On a busy machine that test failed in 5 runs of about 140, and with each sync slowed by up to 0.8 s in 22 of 24. The export said that it lacked 236 packets "whose signatures are lost or wrong". The node had every update.

**Cause.** The export opened the folder before the node had moved its branch out of the log's files. The node then filled those files with the stream, and the export read the new packets as the branch's, and refused them.
It went round a second time only for a branch that it could not read at all.

**Fix.** An export of a running node also goes round again if it has refused packets, or if it is incomplete and the node has changed its term meanwhile. The second round is judged as strictly as the first.

The old test was also wrong. If the export has the branch's file open, it reads it whole though the node has deleted it, and the stick has 100 updates and a branch of 200. That is every update,
and the test failed it in 2 runs of 133 with pauses put in. It now takes exactly that, or a stream of 300.

**Wrong guess.** That the node's notice, which is up to a second old, had made the export give up waiting for a mark. The count gave it away: 236 is the branch from the start of its block.

**Cost.** Such an export that fails for good takes two rounds to say so.
