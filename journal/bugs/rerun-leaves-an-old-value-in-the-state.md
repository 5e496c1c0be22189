# A rerun across a split leaves an old value in the state
- State: fixed
- Kind: wrong
- Case: state/rerun-leaves-an-old-value-in-the-state
- Found by: an independent tester (a model)
- Test: `TestABranchReplacesOnlyWhatIsOlder`

The losing side accepted 40 readings, and a rerun at the winner had reached the 12th when the sides met. Every state kept reading 12.

**Cause.** The state kept the update with the higher term, and the other 28 came back with the lower one.

**Fix.** The post [decides once whether a recovered update is superseded](../superseded-updates.md), which also has the cost. One publisher's counter orders its updates.
