# A replaced post's bridge confirmed and dropped readings on a topic that it did not know
- State: fixed
- Kind: loss
- Case: `bridges/old-bridge-drops-new-topics-readings`
- Found by: an independent tester (a model)
- Test: `TestABridgeWhosePostCannotAcceptDropsNoOtherBridgesTopic` in `test/system/bridges`

**How it showed.** 50 of 50 readings were lost when the old machine was switched on, out of reach of the mesh.

**Cause.** Whatever was not among a bridge's topics was confirmed at once.

**Fix.** A message for a subscription that the bridge never made is left with the broker until the bridge's post has accepted in this turn.

**Wrong turns.** Not connecting at all until the post accepts would lose every reading of a first start with the mesh down, since there would be no session to keep them.

**Cost.** A replaced post that still has two tablets does accept. Its bridge then follows its own topics, and counts what it leaves out.
