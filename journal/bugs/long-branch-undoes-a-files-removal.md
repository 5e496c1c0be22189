# A long branch undoes a file's removal
- State: fixed
- Kind: wrong
- Case: names2/long-branch-undoes-a-files-removal
- Found by: an independent tester (a model)
- Test: `TestAFilesRemovalStaysBehindAManifestThatWasLeftOut`

The losing side put a file under a key and removed it, and the winner got the put's retry. With a large map on the branch too, the file stayed.

**Cause.** The manifest was put off to the second reading, but the removal was not. So it was judged before the post knew that its own copy was a retry.

**Fix.** A removal is put off with its file's manifest. It then waits for the branch's earlier files.
