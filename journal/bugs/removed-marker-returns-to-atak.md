# After a split, removed markers came back to ATAK for good
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester
- Test: `TestARemovalThatIsRecoveredCountsAgain` in `internal/api/bridge/cotout`

Leaving a branch undid its removals, but did not list the markers under their subjects again. History is read from the newest back, so the recovered removal came first and found nothing to remove.
A word is now listed whenever it stands, by one function.
