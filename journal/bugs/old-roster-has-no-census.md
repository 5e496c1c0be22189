# An earlier release's roster could not vouch for late tablets once its post is revoked
- State: fixed
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestRevokingThePostForgetsNoMemberOfARosterWithNoCensus`, `TestTheLastMemberInReachAloneVouchesForARosterWithNoCensus`, `TestRevokingThePostForgetsNoWitnessOfARosterWithNoCensus` and `TestASpareTakesOverOnTheWordOfMembersThatItsRosterLacks` in `internal/protocol/ledger`

**How it shows.** As [revoking with the backup stick](revoking-with-the-backup-stick-forgets-late-tablets.md), where the post's roster was written by an earlier release, and upgrade step 6 was left out. The late tablets leave `Unanswered`. `site revoke` does say that the node has heard of more members than its copy has.
A site that still uses the first release's shared key tells no count at all, until `site upgrade`.

**Cause.** Such a roster has no signed count, so only the revoked post's own word stands for those tablets.

**What the panel mends.** Every accepted update is on two members of [the panel](../the-panel.md), which names them with their keys. So a spare counts and awaits them whatever its roster says. A second reader showed that this is not enough: a post that is cut off with two other late tablets forces a term, with a panel that the spare never hears of.

**Fix.** We had held that nothing tells the post's word from a thief's false count. A late tablet's own certificate does: the site signed it, and numbers are given out in order. So a member that is in a post's count, but in no census,
spreads its certificate as a fact, which counts as a census up to its number. The last member tells at once. The others wait 2 s for each doubling of the members after them, so that few tell. A site with a census sends nothing.

| not taken | why |
| --- | --- |
| List the revoked post's whole count as in doubt | A thief's count of a thousand would be listed for good, and hide the true ones. |

For a tablet that has never been heard since the upgrade, [the post spreads its whole roster](unheard-tablet-of-a-roster-with-no-census.md).
