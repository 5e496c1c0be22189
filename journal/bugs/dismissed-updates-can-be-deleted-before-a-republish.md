# A later `republish` may find the dismissed updates deleted
- State: open
- Kind: loss
- Case: O6
- Found by: review
- Test: `TestRepublishingBringsBackDismissedUpdatesThatOnlyCrowdedTabletsHad` in `internal/protocol/ledger`

**How it showed.** The manual said that the later of `republish` and `republish --dismiss` counts. In the test, two small tablets alone hold a thief's updates.
They are dismissed, the stream grows, and `republish` brings back none of the 3,000. If the stream does not grow, they come back.

**Cause.** [The fix for full tablets](dismissed-updates-fill-a-tablet-for-good.md) deletes dismissed packets when the log needs their room. It does not ask whether another disk has them.

**Still open.** No fix has been tried, and the manual now says what can be deleted. A crowded node could first hand the packets to a roomier one, and wait for its proof, as it does before it sheds.
Or it could delete only on a command of its own, and be no witness until then.

**Cost.** None yet.
