# Degrees were taken for metres if the radio's table began at 0
- State: fixed
- Kind: wrong
- Case: `lab/degrees-are-taken-for-metres`
- Found by: an independent tester (a model)
- Test: `TestDegreesAreNotTakenForMetres` in `internal/lab/scenario`

**How it showed.** Four nodes 2 km apart were put within 10 cm, and kept every promise.

**Cause.** The guard took the table's first distance for the radio's scale.

**Fix.** It takes the radio's reach.
