# Retiring the shared key left a thief a million terms
- State: fixed
- Kind: security
- Case: `operator/shared-key-lets-in-a-revoked-spares-promotion`
- Found by: an independent tester (a model)
- Test: `TestDrawnFactsInAnyOrderGiveWhatAModelDoes` in `internal/protocol/ledger/authority`

The post was a promoted spare of a first-release site. The shared key kept that whole tenure, and a thief's first promotion fell inside it, so its updates were recovered.

A revocation now names terms with their nonces. A last count, even an exact one, would not do: once the post has restarted, the thief's count is the lower. [Judging by the term that made it](../judging-each-term.md) has the design.

Revoking any member now retires the shared key (`TestRevokingAnyTabletOfAnOlderSiteEndsTheSharedKey`), since another key stick may have made it a spare.
Cost: on such a site, the first revocation restarts the post's term, and a spare that this stick does not know needs `site spare` again.
