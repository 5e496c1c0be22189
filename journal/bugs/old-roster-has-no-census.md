# An earlier release's roster cannot vouch for late tablets once its post is revoked
- State: open
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestRevokingThePostForgetsNoMemberOfARosterWithNoCensus`, which skips while this shows, `TestRevokingThePostForgetsNoWitnessOfARosterWithNoCensus` and `TestASpareTakesOverOnTheWordOfMembersThatItsRosterLacks` in `internal/protocol/ledger`

**How it shows.** As [revoking with the backup stick](revoking-with-the-backup-stick-forgets-late-tablets.md), where the post's roster was written by an earlier release, and upgrade step 6 was left out. The late tablets leave `Unanswered`. `site revoke` does say that the node has heard of more members than its copy has.
A site that still uses the first release's shared key tells no count at all, until `site upgrade`.

**Cause.** Such a roster has no signed count, so only the revoked post's own word stands for those tablets.

**Why it stayed open.** Nothing tells that word from a thief's false count. The options that were weighed are in that entry. The next `site add` or `site revoke` at the post ends it.

**What the panel mends.** Every accepted update is on two members of [the panel](../the-panel.md), which names them with their keys. So a spare counts and awaits them whatever its roster says. A late tablet that was never on a panel can still be missing from `Unanswered`, but it has no accepted update of its own.

**Why it is open.** A second reader put back the first test, whose late tablets are not all on the panel, and it still shows. Such a tablet can have updates of its own: a post that is cut off with two of them forces a term,
with a panel that the spare never hears of. It can also hold the last copy of what others have shed. The spare could go on listing the revoked post's count as members in doubt, without waiting for them. That was not built.
