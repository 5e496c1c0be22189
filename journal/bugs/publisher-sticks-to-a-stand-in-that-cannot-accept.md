# A publisher stayed with a stand-in that could not accept, though the post could
- State: open
- Kind: hang
- Case: `takeover/publisher-sticks-to-a-stand-in-that-cannot-accept`
- Found by: an independent tester (a model)
- Test: `test/open/rivals/publisher-sticks-to-a-promoted-spare-that-cannot-accept.py`

**How it showed.** In a split, a spare stood in by itself and the post forced a term of its own. One of the spare's two tablets was then switched off. `publish --node POST,SPARE --urgent` offered an order only to the refusing spare, and exited with 1 after 61 s.

**Cause.** Two posts accepted with no operator, and the publisher prefers the higher term.

**What has changed.** [No post forces a term](../../docs/operating/promises.md#when-a-spare-takes-over), so only `promote` gives two. The publisher then waits for the promoted one, and gives its reason. That is meant: whatever the lower term accepted would be stranded, and [could come back after a newer update](late-update-replaces-its-publishers-newer-one.md). `TestAPublisherDoesNotTurnBackToALowerTermAndSaysWhyItWaits` pins this, and passed before too.

**It was called fixed only because its staging broke.** [Restaged](../restaged-cases.md) with `promote`, it fails as on 89f110f. The command has sent nothing before, and its error does not say that the post accepts. The operator must promote the other post, or name it alone, to publish there.
