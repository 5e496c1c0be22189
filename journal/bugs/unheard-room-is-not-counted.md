# Tablets may shed down to one copy though a roomy tablet or a replaced post is only switched off
- State: open
- Kind: loss
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAnUnheardMemberStillCountsAfterAllWhoMetItHaveRestarted` in `internal/protocol/ledger`, which skips while it shows

Only spares, and tablets that have answered a roll in this term, count as room for a second copy.

**Fixed in part.** Every member that a node has met, as a neighbour or as a post, now counts as room until it says otherwise. An answer to the roll says whether one of them is silent. [The journal](../no-timer-for-a-second-copy.md#what-a-silent-member-is-worth) has the rule.
`TestAQuotaIsNotWorthASecondCopyWhileAMemberIsUnheard` and `TestAReplacedPostThatIsOffCountsAsRoom` fail without it.

**Cost.** On a site with no other room for two copies, tablets go over their quotas while any member that has run is off.

**What is left.** Meetings are not saved, so a tablet is forgotten once all its neighbours have restarted. A forced promotion forgets all who are silent. And a disk that is really full does not wait for a silent tablet that has never told its room.

**A wrong turn.** This was undone once, because the audit's `branch-beyond-quotas` stayed over its quota: small tablets across a split pass for large ones. A tester (a model) then showed that without it, 16,363 of 36,000 updates can be lost after large tablets go off and the post restarts.
So it is back, and that case now restarts the shedding side to stage its loss of copies.

**Tried, and undone.** [A patch](../lost/saved-meetings.patch) has each node tell a new neighbour its room, and save the eight roomiest that it has met. Full disks then wait for them too, and `branch-beyond-quotas` needs no restart. It mends the test.
But its four more bytes in each answer pass the roll's limit of 400 bytes a second on a link, and its writes move the timing of simulated runs. `tight-far-1` then misses `rate`, as `many-equal-cuts` and `930043` did with a file of its own.
A tester (a model) found that a first version, which rounded saved rooms up, stopped full disks for a tablet that was too small. The patch saves them as told.
