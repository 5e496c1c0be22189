# A revoked thief's alarm stays in ATAK once its node has forgotten his term
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestAThiefsAlarmIsCancelledThoughTheNodeHasForgottenHisTerm` in `internal/api/bridge/cotout`, and `TestANodeJudgesATermThatItNeverHeardOfByItsHolder` in `cmd/tidecast`

**How it showed.** `cot-out` served a thief's alarm. Its node's folder was then replaced, and no other tablet of that side returned. The thief was revoked, but the alarm stayed, with NOT CONFIRMED. A bridge that had been restarted said nothing of it.

**Cause.** We had argued that [an honest crew's term looks the same](../judging-served-terms.md). But the node knew whose term it was when the alarm was served, and nobody kept that.

**Fix.** The bridge asks for each served term's key, and saves it with that term's events. A revocation lists the terms of its key that stand, so a node that is given the key can judge a term that it has never heard of (`GET /v1/holder`).

The alarm still stays, with NOT CONFIRMED, if the revocation was unsure or a part of the term has been republished. So it does if the node forgot the term before the bridge had asked: in the quarter second after that term's first event, or under an earlier release.
