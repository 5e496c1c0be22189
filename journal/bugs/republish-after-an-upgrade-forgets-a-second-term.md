# After an upgrade, `republish` ends the warning of a term that it has not found
- State: open
- Kind: loss
- Case: `rulings2/republish-after-an-upgrade-forgets-a-second-term`
- Found by: an independent tester (a model)
- Test: `TestARulingThatFindsOneTermEndsNoWarningOfAnother` in `internal/protocol/ledger`

**How it showed.** The third release warned of a spare's two terms. After the upgrade only a holder of the first was on. `republish` ended the warning, and `export` passed without the second's 70 updates. The warning returns with their holders, unless those have been wiped.

**Cause.** That release kept no mark of a void term, so such a term looks like one that accepted nothing. [The warning stays](republish-after-an-upgrade-ends-the-warning.md) only while nothing of that member's has been found or dismissed.

**Why it is open.** Keeping each such term open would leave a warning that no `republish` can end after every restart that accepted nothing. Left to try: holders could report that they followed a term and have nothing of it, or the post could wait until every tablet has answered.
