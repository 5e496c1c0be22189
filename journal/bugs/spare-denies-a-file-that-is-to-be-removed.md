# A spare that was behind answered a removal with "no such file"
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model), as a lead
- Test: `TestOnlyThePostSaysThatThereIsNoFileToRemove` in `internal/api/httpapi`

**How it showed.** A `DELETE` at a spare got 404, and the file stayed.

**Cause.** The node looked in its own state before it asked whether it was the post.

**Fix.** Only the post looks. Any other node answers 409, as for any update.

**Cost.** None.
