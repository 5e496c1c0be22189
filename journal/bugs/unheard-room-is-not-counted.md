# Tablets may shed down to one copy though a roomy tablet or a replaced post is only switched off
- State: open
- Kind: loss
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestALargeTabletThatWasOffBeforeAnyRollCountsAsRoom` in `internal/protocol/ledger`, which skips while it shows

Only spares, and tablets that have answered a roll in this term, count as room for a second copy.

**Tried, and undone.** In [a patch](../lost/silent-members-count-as-room.patch), every member that a node had met counted as room until it said otherwise. Small tablets tell their room only once some disk is nearly full.
So after an earlier split, each side took the other's small tablets for large ones, and ignored its quotas. The audit's `branch-beyond-quotas` failed. The patch also forgot the silent at a restart, so it mended only part of this.

**Left to try.** Each tablet could tell its room when it first joins, in a fact that every node saves.
