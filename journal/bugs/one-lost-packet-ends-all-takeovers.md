# One old packet that was lost on every disk ended all takeovers
- State: fixed
- Kind: hang
- Case: `core5/one-lost-packet-ends-all-takeovers`
- Found by: an independent tester (a model)
- Test: `TestASpareTakesOverAndHandsBackOverAHoleThatThePostHasToo` in `internal/protocol/ledger`

**How it showed.** The spare had all that anybody had, and showed `takeover`. A minute after the post stopped it had not taken over.

**Cause.** A spare bid only with no hole in its log, since the old post might hold what it lacks.

**Fix.** While it hears the post, it notes the holes that the post has signed that it lacks too. Those stop neither a takeover nor a hand-back. Any other still does.

**Cost.** A spare learns that again after each start and under each new post, which takes about 15 s. If it has never read those packets, it answers `unknown` to new keys until every member has answered.
