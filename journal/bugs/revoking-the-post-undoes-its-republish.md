# Revoking a post brought back the warnings that it had ruled on
- State: fixed
- Kind: wrong
- Case: `operator/revoking-the-post-undoes-its-republish`
- Found by: an independent tester (a model)
- Test: `TestARulingOutlastsItsSignersRevocation` in `internal/protocol/ledger`

Every ruling ended with its signer's key. So the site was told that 10 updates were kept out of the stream, though all were in it.

A revocation now names the rulings that its node knew, as it does the terms. It has room for 64; older ones are asked about again. Cost: 8 bytes for each.
