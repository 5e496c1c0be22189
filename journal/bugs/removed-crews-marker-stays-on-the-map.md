# A crew's marker that the post had removed left ATAK, and stayed on the map
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestThePostRemovesWhatACrewHasSentUntilItSendsAgain` in `internal/api/livemap`

**Cause.** The map kept reports under keys that no id could name, so that no crew could move a feature of the post's. That also kept the post from naming a report.

**Fix.** A report carries the uid that it has in ATAK, and a later removal of that id hides it. The dispatcher's **Remove** publishes one.
