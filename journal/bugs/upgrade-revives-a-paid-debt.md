# A tablet that returns after the upgrade could make a branch owed that the third release had recovered
- State: fixed
- Kind: wrong
- Case: `records/upgrade-revives-a-paid-debt`
- Found by: an independent tester (a model)
- Test: `TestAnUncompressedLogAndItsStickGoOnCompressed` in `test/formats`

**How it shows.** A tablet on a slow link went off with a mark ahead of its packets. The branch was recovered under the third release. After the upgrade the tablet returns, the post warns, and every export exits 1, though it has all 170 updates.
It passed twice in five runs, which I first took for a fix. How far the tablet's packets had got varies.

**Cause.** The mark makes [a debt](promotion-makes-a-short-export-pass.md), and the third release signed no repayment. The other holders have let go, so nobody claims the rest.

An old stick with such a mark did the same, which the test of formats showed.

**Fix.** A mark makes no debt where the packet at its fork is in an earlier release's format. Only claims count for those branches. The case then passed four times of four.

**Options that lost.** Finding the branch in the log by origins cannot show that its end is there, since a mark counts packets and not updates. Writing a debt off once every member has answered would pass a true loss in silence.

**Cost.** A branch that an earlier release stranded, and that no holder ever claims, does not fail an export. A node that has shed the packet at the fork still counts the debt.
