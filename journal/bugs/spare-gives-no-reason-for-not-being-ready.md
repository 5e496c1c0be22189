# A spare that was not ready to take over gave no reason
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestASpareThatIsNotReadySaysWhy` in `internal/protocol/ledger`

**How it showed.** `status` said only that it "has not taken over", and that being ready "takes a working disk, and word from the post". A spare that lacked part of the stream had both.

**Cause.** Readiness was a flag, and the command guessed its reason.

**Fix.** One function gives the reason, and a spare is ready when that is empty. `reason` has it.

**Cost.** None.
