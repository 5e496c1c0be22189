# A post that overhears another speaker admits 5 packets a second for good
- State: fixed
- Kind: promise
- Case: campaign seed 2305843009308693978, part of N22
- Found by: the campaign
- Test: `TestAPostInAnotherSpeakersCrowdFindsTheCut` in `internal/protocol/admit`

**How it showed.** A spare in a crowd took over, and the site got 5 packets a second of a cut of 66 until the run ended.

**Cause.** What the mesh is taken to carry is capped by the sum of the post's links. That sum leaves out links on which the node relies on group frames, and here it left out all of them. So the post believed that nothing ever arrived.

**Fix.** The cap applies only if no link is left out. The trial then gets 35 to 45 a second, which [still misses `rate`](poor-cell-recovers-slowly.md). Why the post goes on relying on group frames was not traced.
