# `file remove` of a name that did not exist succeeded at a post that was briefly out of touch
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestAPostThatMayHaveBeenReplacedDoesNotSayThatThereIsNoFileToRemove`

**Cause.** [That fix](remove-trusts-a-replaced-post.md) had such a post skip the look for the file, and offer the removal. It was accepted when the witnesses came back. No release had it.

**Fix.** The post looks, and if it has no such file it takes nothing, and asks for a retry. It costs nothing.
