# `outbox` asked for a thief's updates to be published after they had been dismissed
- State: fixed
- Kind: wrong
- Case: `reports/outbox-asks-for-a-thiefs-updates-for-good`
- Found by: a tester (a model)
- Test: `TestAThiefsTermIsAskedForOnlyUntilItIsDismissed`

**How it showed.** A crew sent two positions through a stolen spare. The later was published again and the rest dismissed, and its outbox still asked for `tidecast republish`.

**Cause.** It never looked at rulings.

**Fix.** A report that a later one has replaced ceases to count once its term is dismissed. The first fix never counted such a report, and an earlier case showed that it then lost two casualty reports with no word.

**What it cost.** Nothing.
