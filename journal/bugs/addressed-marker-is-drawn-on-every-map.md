# A marker for one crew, and a team's chat, were on every map
- State: fixed
- Kind: wrong
- Case: `brokers/addressed-marker-is-drawn-on-every-map`
- Found by: a tester (a model)
- Test: `TestAnAddressedMarkerIsOnlyOnItsAddresseesMaps`

**How it showed.** A third crew's map had both, though its ATAK rightly had neither.

**Cause.** The map had its own test of addressees, for chat alone.

**Fix.** It uses ATAK's test for every event but an alert.

**What it cost.** Nothing.
