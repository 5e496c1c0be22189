# Tablets shed down to one copy though a roomy tablet or a replaced post was only switched off
- State: fixed
- Kind: loss
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAnUnheardMemberStillCountsAfterAllWhoMetItHaveRestarted`, `TestAQuotaIsNotWorthASecondCopyWhileAMemberIsUnheard` and `TestAReplacedPostThatIsOffCountsAsRoom` in `internal/protocol/ledger`

**How it showed.** Large tablets went off and the post restarted. The small ones then shed down to the post's copy, and a tester (a model) lost 16,363 of 36,000 updates with that disk.

**Cause.** Only spares, and tablets that had answered a roll in this term, counted as room for a second copy.

**Fix.** Every member that a node has met, as a neighbour or as a post, counts as room until it says otherwise, and the node saves the eight roomiest with its state. An answer to the roll says whether one of them is silent. [The journal](../no-timer-for-a-second-copy.md#what-a-silent-member-is-worth) has the rule.
A node tells each new neighbour its room, so a small tablet that is off holds nobody over a quota (`TestANeighbourThatHasToldOfASmallQuotaIsNotWaitedFor`).

**Cost.** On a site with no other room for two copies, tablets go over their quotas while a roomy member is off. The state file grows by about 150 bytes, and each new link costs one more message and one save.

**What the rule allows.** An operator who forces a promotion gives up on all who are silent. A disk that is really full waits for every silent member with room (`TestFullDisksWaitForALargeTabletThatWentOffBeforeAnyRoll`) but a post that has been replaced and has answered no roll since. That one keeps the history up to its end, and else each takeover would stop a site of small disks.

**A wrong turn.** Counting the silent was undone once, because the audit's `branch-beyond-quotas` stayed over its quota: small tablets across a split passed for large ones. That case was then staged with a restart, which relied on the forgetting. With rooms told on meeting, it has its first staging back.

**Another.** The meetings first had a file of their own, and then a save of the state each. Those writes moved the timing of every simulated run, and kept trials missed `rate`. One showed [a real fault](tolls-end-the-trials-of-peers.md), which is mended.
The others, `tight-far-1`, `many-equal-cuts` and `930043`, [pass only by their timing](kept-trials-pass-by-luck.md). The silent member's number was also in every answer, which passed the roll's 400 bytes a second on a link. So the fix was undone a second time.

Now that number is sent only while someone is silent. A room that a neighbour has told is saved within 2 s, and a bare meeting goes with the next save of the mark. Simulated disks of no set size tell none, so those runs write no more than they did.
