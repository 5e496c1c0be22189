# The losing side of a split calls itself current
- State: fixed
- Kind: wrong
- Case: losing-side-calls-itself-current
- Found by: a tester (a model)
- Test: `TestTheLosingSideOfASplitDoesNotCallItselfCurrent` in `internal/lab/sim`

**How it showed.** After the sides met, a tablet named the winner as its post, had 5 of the 1,505 updates that it had accepted 31 s before, and said `stale_s` 0.1.

**Cause.** A node carried the time at which it was last current into any new term, even one that had accepted updates out of its reach.

**Fix.** It carries that only across sure terms. After a forced one it does not know when it was current, until it next is.

**Cost.** After such a promotion every node says `never_current` for a moment.
