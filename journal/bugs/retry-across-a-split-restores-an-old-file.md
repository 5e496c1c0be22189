# A retry across a split restores an old file
- State: fixed
- Kind: wrong
- Case: state/retry-across-a-split-restores-an-old-file
- Found by: an independent tester (a model)
- Test: `TestABranchReplacesOnlyWhatIsOlder`

The losing post accepted versions 1 and 2. Version 1 was retried at the winner, and every node ended with it.

**Cause.** The retry had the winner's higher term.

**Fix.** The post [decides once whether a recovered update is superseded](../superseded-updates.md), which also has the cost. A retry counts at the place of its first copy.
