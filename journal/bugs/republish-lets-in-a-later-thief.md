# `republish` also let in what that key accepted afterwards
- State: fixed
- Kind: security
- Case: `leads/republish-lets-in-a-later-thief`, K23
- Found by: an independent tester (a model)
- Test: `TestARulingAdmitsOnlyWhatWasKnownOfWhenItWasMade` in `internal/protocol/ledger`

A ruling named a term and no place in it. An order that a thief added later was delivered with no warning.

The post could not have named a place, since nobody claims withheld packets. Holders now flood a *sighting* of how far they have each such term, and a ruling stops there.
Anything beyond brings the warning back. A sighting is not signed, and [one could stretch a ruling](false-sighting-stretches-a-ruling.md).

Cost: holders that return one by one may each need a `republish`. Rulings of earlier releases keep their meaning.
