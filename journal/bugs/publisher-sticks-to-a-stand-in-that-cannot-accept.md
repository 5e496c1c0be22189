# A publisher stayed with a stand-in that could not accept, though the post could
- State: fixed
- Kind: hang
- Case: `takeover/publisher-sticks-to-a-stand-in-that-cannot-accept`
- Found by: an independent tester (a model)
- Test: `TestAPublisherDoesNotTurnBackToALowerTermAndSaysWhyItWaits`, `TestNeitherALongSplitNorAnOldDiskExcusesABranch`

**How it showed.** In a split, a spare stood in by itself and the post forced a term of its own. One of the spare's two tablets was then switched off. `publish --node POST,SPARE --urgent` offered an order only to the refusing spare, and exited with 1 after 61 s.

**Cause.** Two posts accepted with no operator, and the publisher prefers the higher term.

**Fix.** [No post forces a term](../../docs/operating/promises.md#when-a-spare-takes-over), so only `promote` gives two. The publisher then waits for the promoted one, and gives its reason. That is meant: whatever the lower term accepted would be stranded, and [could come back after a newer update](late-update-replaces-its-publishers-newer-one.md). The first test pins this, and passed before too.

**Cost.** After a promotion across a split, the operator must promote the other post, or name it alone, to publish there.
