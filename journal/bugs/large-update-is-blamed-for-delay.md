# A photo that arrived at the links' own rate was called late
- State: fixed
- Kind: wrong
- Case: `lab/large-update-is-blamed-for-delay`
- Found by: an independent tester (a model)
- Test: `TestOnlyAnUpdateThatNeedsOverFiveSecondsIsAllowedItsOwnTime` in `internal/lab/check`

**How it showed.** Photos that need 6.5 s on their links came after 6.6 s, and broke `delay`.

**Cause.** The manual exempts an update that alone needs over 5 s. The checker did not.

**Fix.** Such an update's delay counts from when the cut could have carried it. It is still judged, and smaller updates beside it get nothing.
