# An accepted update is called unpublished
- State: fixed
- Kind: wrong
- Case: takeover/accepted-update-is-called-unpublished
- Found by: an independent tester (a model)
- Test: `TestAPostThatKnowsOfNoRivalNeverCallsItsUpdatesUnpublished`

In a split, the post told a publisher to send under a new name an update that the other side had accepted. It came twice.

**Cause.** The post went by the answers that tablets had given as its term opened.

**Fix.** [The post asks every tablet afresh](../gaps-in-a-publishers-counters.md). Only answers from after the publisher went on count.
