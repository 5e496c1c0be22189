# The second tap on Remove could remove a feature that was no longer chosen
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestTheDispatchersScreenSurvivesSlips` in `internal/api/livemap`

If the dispatcher chose another feature within 0.7 s of the first tap, the button stayed armed for the first. It now sends nothing, and says why. No cost is known.
