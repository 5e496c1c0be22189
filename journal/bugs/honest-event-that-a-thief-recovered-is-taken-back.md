# `cot-out` takes back an honest event that a thief had recovered, while its holders are away
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestATrueAlarmThatAThiefRecoveredStaysAndHisFalseOnesGo` in `internal/api/bridge/cotout`

**How it showed.** A stolen post recovered a true emergency, and was revoked. If the tablets that first held it stayed away for 15 s, ATAK was told to cancel it until they were back.

**Cause.** [The thief may have made the origin up](../judging-served-terms.md), and nothing in reach showed otherwise. Every node had had the honest post's signed mark for the branch, but dropped it on the thief's repayment.

**Fix.** A node keeps a repaid mark. When the payer is revoked the mark is a debt again, and floods as one. `GET /v1/holder` says whether a term is owed, and `cot-out` keeps what the thief recovered from such a term.
All of it is shown as NOT CONFIRMED: a marker in its name, and an alert, message, cancellation or deletion in chat. The map drops his features, and marks his alerts.
Once the branch is back, a true marker gets its name again, and whatever the branch did not bring is taken back, even if it named a true event's place. So is, as before, what names a term that is unknown, void or whole. A thief cannot sign an honest post's mark.

**Cost.** One mark in `ledger.state` for each branch. And a thief who has changed the program, and names a real branch that is missing, keeps a false event on show with NOT CONFIRMED until that branch is back. A second reader takes that for a price and no limit, but for no wrong answer either, since the warning is true.

**Ways that lost.**

| Way | Why not |
| --- | --- |
| Send each recovered update with its first signed packets | It would end that cost, but sends every branch twice, and needs a new kind of record. |
| Ask for the [holder](thiefs-alarm-stays-once-its-term-is-forgotten.md) of the origin's term | A thief can always name a real, honest term. |
| Keep every such event, with NOT CONFIRMED | A thief who marked his alarms as recovered could then never have them cancelled. |
| Keep it if this bridge also served the same bytes from the origin's term | That helps only a tablet that was on the first post's side. |
