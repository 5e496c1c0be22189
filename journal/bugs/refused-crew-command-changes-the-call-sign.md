# A refused change of crew had made some of its changes

- State: fixed
- Kind: wrong
- Case: `heard/refused-crew-command-changes-the-call-sign`
- Found by: a tester (a model)
- Test: `TestARefusedChangeOfCrewChangesNothing`

**How it showed.** `tidecast crew` with several flags said only "refused", and one tablet had become an observer.

**Cause.** Each flag is an update of its own, and the command stopped at the first refusal.

**Fix.** It tries all of them on its own copy of the directory, with the post's rules, before it publishes any. If the post still refuses one, as when two operators race, the error lists what was changed.

**What it cost.** One more request, for the state under `roster/`.
