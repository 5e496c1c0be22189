# A bridge says that the mesh is behind, whatever it is waiting for

- State: open
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `test/open/remains/bridge-blames-the-mesh-for-its-own-wait.py`

**How it shows.** On an idle mesh, a `cot-in` that could reach no node said "the mesh is behind". A tester had reported a notice of this kind and kept its case back, so there may be others.

**Cause.** `NoRoom` and the count of replaced positions in `api/bridge/outbox.go` are fixed words. They are also said when the bridge's own node is down.
