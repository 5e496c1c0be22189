# A thief's flood kept the post from copying another member's withheld updates
- State: fixed
- Kind: promise
- Case: none
- Found by: review
- Test: `TestAThiefsFloodLeavesRoomToCopyAnotherMembersUpdates` in `internal/protocol/ledger`

**How it showed.** A thief's 4,596 packets awaited a ruling. A crew with 10 withheld updates came into reach and left again. `republish` then got none of those, and the warning stayed.

**Cause.** The 4,096 packets that a post [copies unasked](false-sighting-stretches-a-ruling.md) were for all members together.

**Fix.** Each revoked key has that many. A thief can open any number of terms, but cannot make keys.

**Cost.** Up to 4,096 packets in memory for each revoked post or spare that awaits a ruling.
