# A revoked post that was restarted could still add to the stream
- State: fixed
- Kind: security
- Case: `operator/revoked-post-goes-on-publishing`, X6
- Found by: an independent tester (a model)
- Test: `TestWhatARevokedPostAcceptsAfterARestartIsWithheld` in `internal/protocol/ledger`

A stolen post was started beside two cut-off tablets, after its revocation. Its urgent order reached everybody as recovered. The revocation had left it every
restart of its tenure. The manual said so in one place and the opposite of a spare in another, with no reason.

Only the terms that the revoking node knew now stand, for a post as for a spare.

Cost: an honest post that restarted out of reach, and was revoked meanwhile, needs `republish` for what it accepted after the restart. Two checks expected that back
unasked: the audit's `revoked-old-post`, and `TestRevokingThePostKeepsItsHistoryAndEndsItsTerm`. The first now needs it withheld, and then back after `republish`.
The second now strands updates of the known term. What is left is [K22](K22.md).
