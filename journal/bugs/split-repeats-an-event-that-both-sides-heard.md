# A position or marker that both sides of a split have heard comes again when it heals
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestAnEventThatBothSidesOfASplitHeardComesOnce` in `test/bridges`

**How it showed.** Each side's `cot-in` heard one event, and the stream had it twice once the split had healed.

**Cause.** Each side publishes what it hears, and an accepted update is recovered.

**Fix.** A label says which bytes name the event, and the post marks the second copy as [an echo](../echoes.md), which readers get empty.

**What no system can do.** An event with no time, or from a stopped clock, still comes twice. Take two runs. In the first, one datagram reaches both bridges. In the second, the sender sends the same bytes twice, and each bridge hears one.
Every node and bridge sees the same in both, since the two sides cannot talk and a datagram has no name. The first run needs one update and the second two, since [dropping such a repeat](restarted-cot-in-drops-a-repeated-state.md) was itself a bug.
A second reader upholds that.

**Where a timed event still comes twice.** No second reader has checked these.

- The post cannot read the first copy. It then cannot know that there is one.
- The first copy has an earlier place than an older event of its uid from the other side. That needs the winner's copy to be in a backlog at the heal, or in a lower term. Readers are told to keep the update with the latest place,
  and a place cannot change once it is delivered. So without the second copy they would keep the older event.
- The state had no room for its subject, so it went with no label, which the bridge says. Or the winner's copy was still in a backlog ten minutes after the rescue, or when the post restarted. These are prices of this design, and another could avoid them.
