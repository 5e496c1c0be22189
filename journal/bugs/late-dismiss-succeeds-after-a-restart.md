# After a restart, `--dismiss` did not say that it was too late
- State: fixed
- Kind: promise
- Case: `rulings/late-dismiss-succeeds-after-a-restart`
- Found by: an independent tester (a model)
- Test: `TestWhatIsBackIsKnownToBeAfterARestart` in `internal/protocol/ledger`

**How it showed.** All 50 updates had been published again. After a restart, `--dismiss` exited 0.

**Cause.** It looked for a repayment among the packets that were sighted, and sightings are in memory.

**Fix.** Any repayment of the term counts.

**Cost.** None.
