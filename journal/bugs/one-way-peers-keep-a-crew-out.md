# A crew that heard deaf peers never bid for a place in the site
- State: fixed
- Kind: hang
- Case: `mesh/one-way-peers-keep-a-crew-out`
- Found by: an independent tester (a model)
- Test: `TestDeafPeersDoNotKeepACrewOut` in `internal/protocol/peers`

A dial counted as the second's one move, and an island did not bid while any dial was open. With six deaf peers there was always one to dial.

After three failed dials in a row, a node bids while it dials. A peer that keeps failing, whether dialled or bid for by an island, is ranked lower. It is not skipped for longer,
as was first suggested: a dial that is refused looks the same as one that is unheard, so a crew's only gateway would have been shut out too. And with 30 deaf peers there is always
one whose skip has ended. No cost was measured.
