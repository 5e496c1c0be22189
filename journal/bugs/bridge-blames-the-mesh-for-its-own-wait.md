# A bridge says that the mesh is behind, whatever it is waiting for

- State: open
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: no test yet

**How it shows.** A tester reported a notice that blames the mesh for a local wait, and kept the case back. These two were found by reading, and may not be that one.

**Cause.** `NoRoom` and the count of replaced positions in `api/bridge/outbox.go` are fixed words. They are also said when the bridge's own node is down.
