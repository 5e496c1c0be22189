# A device that was enrolled again vouched for its own thief
- State: fixed
- Kind: security
- Case: `operator/re-enrolled-spare-lets-in-its-thief`
- Found by: an independent tester (a model)
- Test: `TestASpareOnAThiefsDiskDoesNotVouchForTheThiefsTerm` in `internal/protocol/ledger`

A stolen spare was got back and given new keys beside its old log. It took the void term in `ledger.state` for its own, and ruled to publish it.

A spare now rules by itself only on a term that its own key, or the shared key under its number, opened. A record with another member's ballot is dropped, and a revoked node
forgets that it was promoted. It cost nothing.
