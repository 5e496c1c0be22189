# A revoked tablet's page did not say so
- State: fixed
- Kind: wrong
- Case: P7
- Found by: an independent tester (a model)
- Test: `TestARevokedTabletSaysSo` in `.`

**How it showed.** On an idle site, a revoked tablet with no links went back to the up-to-date banner seven times in seven minutes.

**Cause.** Nothing in its status named its own revocation. Why it went back was not traced: in 40 s on real processes its `stale_s` only grew.

**Fix.** A tablet that knows of its revocation has a warning, which keeps its banner amber whatever it hears.

**Cost.** None that was measured.
