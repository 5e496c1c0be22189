# A revoked post's key can forge its old updates until another post has led

- State: open
- Kind: security
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestARevokedKeyCannotSignItsHistoryAgainBeforeAnotherPostHasLed` in `internal/protocol/ledger`, which skips while it shows

**How it shows.** In a simulated story, a new tablet that knows of the revocation delivers ten forged updates from an accomplice. A tester (a model) could not stage it with unchanged programs, which open a new term at each start.

**Cause.** [Only a later post vouches for that history](revoked-key-signs-its-history-again.md). A long stick is checked by its signatures alone, and a node does not check again what it took before it heard of the revocation.
