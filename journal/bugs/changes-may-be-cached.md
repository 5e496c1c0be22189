# A browser was allowed to keep the map's answers
- State: fixed
- Kind: promise
- Case: `map/changes-may-be-cached`
- Found by: an independent tester (a model)
- Test: `TestADismissalIsSavedBeforeItIsAnswered` in `internal/api/livemap`

`/changes` had no `Cache-Control`, so a kept answer could show an old picture as live. Every answer now says `no-store`.

Review of the same promise found that the map's age went by a clock that stops while a tablet sleeps, and the page's by one that can be put back. Each now takes the longer of the two. No test puts a machine to sleep.
