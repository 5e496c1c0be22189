# A replaced post said that there was no file to remove
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestAPostThatMayHaveBeenReplacedDoesNotSayThatThereIsNoFileToRemove`

**How it showed.** A post that was cut off denied a file which had been put at its successor. After an attempt in doubt, `file remove` took that for success. 89f110f has the denial too.

**Cause.** The node denied a file whenever it took itself for the post.

**Fix.** It does so only while two witnesses confirm it. Otherwise it [asks for a retry](remove-of-a-wrong-name-succeeds.md). [For 5 s](replaced-post-counts-as-current.md) it can still be wrong.

**Cost.** At a post with no witnesses, a mistyped name is not told at once.
