# After a promotion, the first post stood in by its own wrong clock
- State: fixed
- Kind: wrong
- Case: `record5/former-post-stands-in-by-its-own-clock`
- Found by: an independent tester (a model)
- Test: `TestAFormerPostStandsInByItsSuccessorsTime` and `TestAPromotedSpareThatRestartsTakesNoTimeFromItsStandIn` in `internal/protocol/ledger`

**How it showed.** The first post came back as a spare, a day ahead. When it stood in, every expiring value ended. The promoted post then kept that time, though it had restarted.

**Cause.** Who follows whose time went by the member's number.

**Fix.** It goes by the role. Every post or spare follows the post's time, except the one whose role a stand-in holds.

**Cost.** A promoted spare that restarts goes by its own clock, as the manual says, also when it takes its role back.
