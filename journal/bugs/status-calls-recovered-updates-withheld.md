# The status called updates withheld that were already in the stream
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestANoticeSaysWhetherItsCursorsUpdateIsWithheld` in `internal/protocol/ledger`

**How it showed.** A lost post's branch had been recovered. That post was then revoked at a node which had missed its restart. Every node warned of withheld updates.

**Cause.** [Notices](unsure-revocation-withdraws-recovered-events.md) went by the post's repayments, and the status did not.

**Fix.** Both ask one function how far the term has come back.
