# A late update replaces its own publisher's newer one
- State: fixed
- Kind: wrong
- Case: takeover/late-update-replaces-its-publishers-newer-one
- Found by: an independent tester (a model)
- Test: `TestABranchReplacesOnlyWhatIsOlder`

One command had "open" accepted by a spare, and then "closed" by the post. Every state ended at "open".

**Cause.** The spare's term was the higher.

**Fix.** The post [decides once whether a recovered update is superseded](../superseded-updates.md), which also has the cost. One publisher's counter orders its updates, whatever the clocks say.
