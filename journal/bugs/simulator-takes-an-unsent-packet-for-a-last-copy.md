# The simulator took a packet that was never sent for a last copy
- State: fixed
- Kind: wrong
- Case: trial 2305843009221794538
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, and `TestAPostAnswersForEveryPacketThatItOfferedInALostTerm` in `internal/lab/sim`

**How it showed.** Two spares were promoted on the sides of a split. As the sides met, one was stopped with "it has deleted the last copy of packet 0".

**Cause.** Nothing was lost. That post's term ended while it synced its first two packets. No neighbour had been offered them and no publisher had a number, so it withdrew them, as it should.
By the time the file went, the node had the winner's mark of 67 packets, and the simulator took every packet below that number for accepted, whatever its term.

**Fix.** The simulator follows how far each post has offered its term. It passes over a packet only if this node made it in this life, never offered it, and has left its history. A second reader (a model) upholds this.

**An option that lost.** Passing over every packet of another history is one line. But those are stranded packets, which may be accepted ones.

**Cost.** None to the product.
