# The banner and the advice on relays blamed the wrong tablets
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestARelayIsAdvisedForTheTabletThatHoldsThePostBack`, `TestATabletThatCatchesUpOnAWiderLinkIsNotBlamed`, `TestATabletThatNeverLeftIsNotCatchingUp` and `TestEquallySlowLinksAreAllNamed` in `internal/host/overview`

**How it showed.** With `--min-rate`, a relay was advised for the tablet that was left behind. The banner blamed a tablet that caught up on a wider link than the bottleneck, called tablets that never left "catching up", and named one of two equally slow links.

**Cause.** The advice and the banner each chose their own cut, and only ever one. The flag for catching up is the governor's, which also sets it on a tablet that a slow link has swamped.

**Fix.** Both name the cut that the post slows for, and then each that would be as narrow once that had a relay. A tablet reports whether what it lacks was made while it was away. It is blamed only if its backlog must cross that cut, or it asks for much less than the cut carries.
