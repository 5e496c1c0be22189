# An alert that is over can ring on a late tablet

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestADeletionOfAnAlertIsAnEndWhateverItsSubject`, which is expected to fail

**How it shows.** The post does not log the deletion of a tracker as an end of its alert. The ringing itself has not been staged. `cot-in` follows the deletion with a removal, which is an end, so the bridge must also have stopped between the two.

**Cause.** A screen reads ahead only what the post has logged as an end. [The design](../order-of-reading.md#what-is-left) has both cases.
To log every deletion as an end would make a late tablet read all of a mass deletion before any order could ring.
