# The old post ends a patient publisher
- State: fixed
- Kind: promise
- Case: history/old-post-ends-a-patient-publisher
- Found by: an independent tester (a model)
- Test: `TestAPostThatKnowsOfNoRivalNeverCallsItsUpdatesUnpublished`

In a split, `publish --patience 0` went to the promoted spare, and back to the post when that stopped. It was told to check its name, and exited.

**Cause.** A post in the site's first term took it that no other post could exist.

**Fix.** [The post asks every tablet afresh](../gaps-in-a-publishers-counters.md). It refuses for good only once all have answered, so a wrong `sent` is refused a round trip later.
