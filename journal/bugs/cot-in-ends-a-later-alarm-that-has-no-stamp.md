# `cot-in` ended a later alarm that no bridge had stamped
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model), on real processes
- Test: `TestAnAlarmThatComesAfterADeletionStandsUntilTheNext` in `internal/api/bridge/cotin`

**How it showed.** An alarm from a sender whose clock was 5 minutes slow was given to `publish --urgent` 10 s after a deletion of its uid. The bridge ended it. No release had this.

**Cause.** A missing stamp counted as earlier than any other, so the sender's clock alone decided.

**Fix and cost.** The bridge [no longer ends an alarm by clocks](alarm-just-after-a-deletion-is-ended.md).
