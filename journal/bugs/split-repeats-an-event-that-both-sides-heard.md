# A position or marker that both sides of a split have heard comes again when it heals
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestAnEventThatBothSidesOfASplitHeardComesOnce` in `test/system/bridges`

**How it showed.** Each side's `cot-in` heard one event, and the stream had it twice once the split had healed.

**Cause.** Each side publishes what it hears, and an accepted update is recovered.

**Fix.** A label says which bytes name the event, and the post marks the second copy as [an echo](../echoes.md), which readers get empty.

**What no system can do.** An event with no time, or from a stopped clock, still comes twice. Take two runs. In the first, one datagram reaches both bridges. In the second, the sender sends the same bytes twice, and each bridge hears one.
Every node and bridge sees the same in both, since the two sides cannot talk and a datagram has no name. The first run needs one update and the second two, since [dropping such a repeat](restarted-cot-in-drops-a-repeated-state.md) was itself a bug.
A second reader upholds that.

A timed event also comes twice if the post cannot read the first copy. It then cannot know that there is one, and to wait might withhold an accepted update for good. A second reader upholds this too.

**A backlog, or sent again?** An offer has a cursor from when it was heard, and no update is an echo of a copy that the history had before it was heard (`TestABacklogIsToldFromAnEventThatIsSentAgainAfterTheHeal`).
Until the first copy is recovered, equal timed bytes on the two sides count as one event: the two runs above are again alike, unless the sides' clocks are trusted.

**Where the second copy is still given whole.** A second reader upholds the second, and the rule above. The others are [limits](second-copy-may-be-a-new-sending.md). [Two wider cases](second-copy-is-sometimes-given-whole.md) are fixed.

- It tells readers something. The first ranks below an older event of its uid, and a place cannot change once it is delivered. Or only the second has a subject, which the state needs.
- It is an alert in a backlog, and a later event of its uid has been recovered. It may have been raised again during the split, and silence would be worse.
- Nothing shows that it was heard first. It has no cursor from before the rescue, or one of a lost history that may have had the first copy.
