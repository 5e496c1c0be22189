# `--follow` repeated all since an older position
- State: fixed
- Kind: wrong
- Case: `clients2/follow-repeats-all-since-an-older-position`
- Found by: an independent tester (a model)
- Test: `TestAnEarlierReleasesPositionThatIsPutBackRepeatsNothing` in `internal/api/follow`

**How it showed.** With no key, a position of 89f110f that was put back had all 50 lines since the upgrade published again.

**Cause.** On changing to the station's own key, it took that key's count, and never placed its lines.

**Fix.** It changes at a count of 0, and then places whatever the key has.

**Cost.** None.
