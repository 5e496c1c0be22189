# A tablet that returns after the upgrade can make a branch owed that the third release had recovered
- State: open
- Kind: wrong
- Case: `records/upgrade-revives-a-paid-debt`
- Found by: an independent tester (a model)
- Test: `test/open/records/upgrade-revives-a-paid-debt.py`

**How it shows.** A tablet on a slow link went off with a mark ahead of its packets. The branch was recovered under the third release. After the upgrade the tablet returns, the post warns, and every export exits 1, though it has all 170 updates.
It passed twice in five runs, which I first took for a fix. How far the tablet's packets had got varies.

**Cause.** The mark makes [a debt](promotion-makes-a-short-export-pass.md), and the third release signed no repayment. The other holders have let go, so nobody claims the rest.

**Left to try.** Have the post find the branch in its log by origins. A mark counts packets and not updates, so that cannot show that the end is there. Writing a debt off once every member has answered would pass a true loss in silence.

**Meanwhile.** Bring every tablet into reach before you upgrade. `read` still prints every update.
