# A mended number leaves a crew off the lists
- State: fixed
- Kind: wrong
- Case: `core1/mended-number-leaves-a-crew-off-the-lists`
- Found by: a tester (a model), on real processes
- Test: `TestARevokedMemberGivesUpItsNumber` in `internal/protocol/rollcall`

The post kept the first member that answered under a number for its whole term, even once that was revoked.

It now checks a certificate afresh if that member is revoked or differs from the roster's, and forgets the other's answers. The fix costs nothing.
