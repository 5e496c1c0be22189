# A copy that may be a new sending must be given whole, and unmarked
- State: open
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestABacklogIsToldFromAnEventThatIsSentAgainAfterTheHeal` in `internal/protocol/ledger`, which pins it

In three cases [an event that both sides of a split heard](split-repeats-an-event-that-both-sides-heard.md) comes twice, because an empty echo could leave a reader wrong.
In the first two the post knows that it is a second copy. **It now marks that `again`,** as a third reader (a model) proposed. `TestASenderWhoSaysAThenBThenAAcrossASplitEndsAtA` and `TestASecondCopyThatBringsTheSubjectIsMarked` fail without the mark.

**The first copy ranks below an older event of its uid.** Readers have B from the winner, and A recovered with an earlier place. Then the winner's bridge offers A.
The fourth release's manual has programs go by places, and a delivered place cannot change. Such a program ends at A only if it gets A's bytes at a later place.

| Other design | What it gives up |
| --- | --- |
| An empty echo lends its place to the first copy | Released programs lack that rule, and keep B for good. |
| Make B empty | B is a distinct accepted update, and is delivered already. |
| Give every recovered update a new place | One that really is older replaces a newer one. |
| Hold the rescue until the bridge has caught up | A bridge that is down withholds accepted updates for good. |

**Only the second copy has a subject,** since the state had no room for the first. A program may read the state between the two, and subscribe after its cursor. It never gets the first copy, so it needs the second's bytes.
The node cannot tell it from a reader that resumes at the same cursor.

**Proof.** This is for the third case: no post could answer the bridge between its hearing the event and the rescue. In one run the bridge hears the only sending, just before the rescue. In another it misses that, and hears a second sending just after.
Its offers are the same, and only trusted clocks could tell the runs apart. The second run needs the update whole. A cursor from before the event, or from a tablet that may be behind, would make it empty.

The third reader upheld that proof. [Two wider cases](second-copy-is-sometimes-given-whole.md) are fixed.

A second reader upholds this in full, given that no clock is trusted.

**Open again,** for the mark. The proof covers only that the copy must be whole. The post knows of the equal first copy, and could mark the second `may_repeat`.
