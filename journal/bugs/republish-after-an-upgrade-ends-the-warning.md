# `republish` after an upgrade ended the warning, and admitted nothing
- State: fixed
- Kind: loss
- Case: `rulings/republish-after-an-upgrade-ends-the-warning`
- Found by: an independent tester (a model)
- Test: `TestARulingThatFindsNothingEndsNoWarning` in `internal/protocol/ledger`

**How it showed.** The third release warned of a revoked spare's updates. The post was upgraded while their holders were off. `republish` ended the warning, and the record had none of the 50.

**Cause.** That release kept no mark of a void term, so nothing said how far it went.

**Fix.** The warning stays while no ruling has found anything in any of that member's terms. Judging each term would keep a warning up for every restart that accepted nothing.

**Cost.** Where a member really accepted nothing, only `--dismiss` ends the warning.
