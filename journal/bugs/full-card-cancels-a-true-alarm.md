# `cot-out` cancelled a true emergency that its tablet had not kept
- State: fixed
- Kind: wrong
- Case: `full-card-cancels-a-true-alarm`
- Found by: an independent tester (a model)
- Test: `TestABranchIsTakenBackOnlyOnceItsPostIsRevoked` in `internal/api/bridge/cotout`

**How it showed.** A tablet with a full card showed an emergency, and then crossed to the other side of a split. ATAK was sent a cancellation, and a chat message was withdrawn. No key was revoked, and both were recovered later.

**Cause.** The bridge took five seconds with no stranded branch at its node to mean that the branch was gone for good. A tablet counts only what it holds itself.

**Fix.** No node can know that an honest branch will not return, so that rule is deleted. Only the node's word that a branch is void takes anything back. The bridge already asked for that word every 15 s, and now drops those events from its picture too.
A void branch no longer takes an earlier honest one with it.

**The old test** was meant for a post that is revoked after the node has left it, but its node never said so. It asserted the bug. The new one expects the same events, once the node does.

**Wrong turn.** I tried to tell stranded events by their `Stranded` timing, and drop a flag. Recovered events have that too.

**Cost.** A branch that is revoked after the node has left it is taken back at the next asking, which can be some tens of seconds later. It was 5 s.
