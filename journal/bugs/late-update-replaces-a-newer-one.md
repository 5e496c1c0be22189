# A late update replaces a newer one
- State: fixed
- Kind: wrong
- Case: state/late-update-replaces-a-newer-one
- Found by: an independent tester (a model)
- Test: `TestABranchReplacesOnlyWhatIsOlder`

A spare said "open", and the post "closed" 10 s later. The post was then promoted. After the sides met, the bridge was open, a removed shelter was back, and so was an older plan.

**Cause.** The post's updates were from before its promotion, so their term was below the spare's.

**Fix.** The post [decides once whether a recovered update is superseded](../superseded-updates.md), which also has the cost. Times decide where nothing else does.
