# A rerun with subjects is accepted and dropped
- State: fixed
- Kind: wrong
- Case: state/rerun-with-subjects-is-accepted-and-dropped
- Found by: an independent tester (a model)
- Test: `TestARerunWithOrWithoutSubjectsIsRefusedUnlessItMayLoseThem`

Five closures were published under a key with no subjects, and again with them. The rerun printed their numbers, and the state still had the roads open.

**Cause.** The test for a repeat ignored the label if only one of the two had one. That was meant for bridges.

**Fix.** Only an offer that may lose its label is compared in that way. Any other is refused as a reuse of its key.
