# A revoked thief's alarm stays in ATAK once its node has forgotten his term
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestBothSidesAlarmsAreShownIfNobodyKnowsATerm` in `internal/api/bridge/cotout`, which passes and pins this

**How it shows.** `cot-out` serves a thief's alarm. Its node's folder is then replaced, and no other tablet of that side returns. The thief is revoked, but the alarm stays, with NOT CONFIRMED. A bridge that has been restarted says nothing of it.

**The argument.** [No node in reach has heard of that term](../judging-served-terms.md), so an honest crew's looks the same.

**Why it is open.** A second reader rejects that. The node knew whose term it was when the bridge served the alarm, and the bridge's folder has survived. It could save each term's holder with its alarms, and later ask whether that member is revoked.
The two runs then differ. The node's API would have to name a term's holder, and judge a term by it. It was not built.
