# Boxes stopped before a crew walked into reach
- State: fixed
- Kind: wrong
- Case: `lab/boxes-end-before-a-crew-walks-in`
- Found by: an independent tester (a model)
- Test: `TestARunLastsUntilItsMovesEnd` in `internal/lab/cluster`

**How it showed.** A crew on a box of its own was left unserved, 8 s before it would have been in reach.

**Cause.** As in [the simulator](walker-is-blamed-as-it-comes-back.md), a move was taken to end when it began. A box that hears no other takes itself to be current.

**Fix.** Every box is busy until the last move or churn has ended.

**Cost.** A cluster whose scenario has a long walk after `duration` waits for it.
