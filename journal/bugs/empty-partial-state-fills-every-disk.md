# An idle post with an empty, partial state wrote pages for ever
- State: fixed
- Kind: hang
- Case: `state/empty-partial-state-fills-every-disk`
- Found by: an independent tester (a model)
- Test: `TestAPostRestsThoughItsTableIsEmptyAndPartial` in `internal/protocol/ledger/pager`

**How it showed.** Once the last subject had expired on a site with a hole, the post made 640 packets a second until its disk was full.

**Cause.** A page counted towards a sweep only if it had an entry or moved on, so the sweep never reached its goal.

**Fix.** A page that runs out of subjects ends a lap. The simulator now fails any post that goes on writing with nothing to publish, and no run ends until its post rests.

**Cost.** None.
