# After a restart, full disks waited for a tablet that had too little room
- State: fixed
- Kind: hang
- Case: `heirs7/restart-doubles-an-absent-tablets-room`
- Found by: an independent tester (a model)
- Test: `TestARestartAddsNothingToTheRoomOfATabletThatIsOff` in `internal/protocol/ledger`

**Cause.** [Saved rooms](unheard-room-is-not-counted.md) were rounded up, to spare writes. A tablet that was off then counted as up to twice its size, and the post refused updates until it returned.

**Fix.** They are saved as told. It costs nothing where the state is being saved anyway.
