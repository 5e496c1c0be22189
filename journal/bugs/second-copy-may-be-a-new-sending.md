# A second copy that may be a new sending must be given whole
- State: open
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestASenderWhoSaysAThenBThenAAcrossASplitEndsAtA` and `TestABacklogIsToldFromAnEventThatIsSentAgainAfterTheHeal` in `internal/protocol/ledger`, which pins it

In three cases [an event that both sides of a split heard](split-repeats-an-event-that-both-sides-heard.md) comes twice, because an empty echo could leave a reader wrong.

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

**No post could answer the bridge between its hearing the event and the rescue.** In one run the bridge hears the only sending, just before the rescue. In another it misses that, and hears a second sending just after.
Its offers are the same, and only trusted clocks could tell the runs apart. The second run needs the update whole. A cursor from before the event, or from a tablet that may be behind, would make it empty.

A second reader upheld this, having checked the rule of places in the fourth release's manual, `needsPlace`, and how a bridge gets its cursors. [Two wider cases](second-copy-is-sometimes-given-whole.md) are fixed.

Since the post [marks superseded updates](../superseded-updates.md), the first case needs A to have been judged older than B. The empty copies are marked too (N69), so a reader can tell them from an update that somebody published.

**Opened again.** A third reader (a model) did not uphold all of that. Holds for the third (a new sending cannot be told from the first). The first holds only for programs of the fourth release, and the second is a consequence of the state's limit. Fix for both: give the bytes, but mark the update as a second copy.
