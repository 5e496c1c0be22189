# The spare's screens spoke of a dead post as if it were working
- State: fixed
- Kind: wrong
- Case: S20
- Found by: a tester (a model)
- Test: `TestTheBarSaysOnlyWhatHoldsOfThePost`, `TestADispatcherWhoMovesToTheSpareHasOnlyTheUnseenCalls`

**How it showed.** Soon after a hand-back the post died, and the notice still said that it was now the post. The live page listed it among the crews that had not acknowledged.

**Cause.** The notice went only by the time since the change. Only the map knew that the first post has no crew.

**Fix.** The notice needs a post that is heard. The live page leaves the first post out of its lists. The bar also says when a node has just started and has yet to hear a post, where it gave no cause.

**What it cost.** Nothing.
