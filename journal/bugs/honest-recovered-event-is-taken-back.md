# `cot-out` takes back an honest event that a spare had recovered on top of a thief's term
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestWhatAnHonestVoidTermRecoveredFromAnHonestOneIsNotTakenBack` and `TestWhatAThiefRecoveredIsTakenBackIfNothingShowsThatItIsOwed` in `internal/api/bridge/cotout`

**How it showed.** A spare takes over from a thief, and recovers an honest branch. When the thief is revoked, ATAK is told to take back those recovered events too, until they come again.
An independent tester (a model) then showed it on real nodes, also where the thief had recovered them. An emergency was cancelled for under a second, and a chat message got a WITHDRAWN that nothing takes back.

**Cause.** What such a spare has recovered may be the thief's, and [the bridge does not ask about origins](honest-spares-alarm-is-withdrawn.md). The map does.

**Fix.** An event [goes by the term that first accepted it](../judging-served-terms.md). That entry says what nobody can know of one that the thief himself recovered.
