# A revocation had ATAK withdraw the true post's events
- State: fixed
- Kind: wrong
- Case: `revocation-withdraws-the-true-posts-events`
- Found by: an independent tester (a model)
- Test: `TestOnlyTheThiefsPartOfAVoidBranchIsTakenBack` in `internal/api/bridge/cotout`

**How it showed.** `cot-out` was paused for a few seconds as its tablet came back from a thief's side. ATAK was sent cancellations of the true post's emergencies, 34 events on each of three tablets.

**Cause.** A second reader had added the true post's live events before the first got its notice. The bridge took back every event with a number past the fork.

**Fix.** [Each event is judged by its own term](honest-spares-alarm-is-withdrawn.md). The case fails before that change and passes after it. The test shows the rule, but does not stage this race.

**Cost.** As there.
