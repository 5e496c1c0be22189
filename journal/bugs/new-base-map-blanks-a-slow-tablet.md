# A new base map blanked a slow tablet that had all of the old one
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestTheOldBaseMapStaysUntilTheNewOneHasCome` in `internal/api/livemap`

**Cause.** The page changed to a file as soon as the state listed it, which on a slow link is long before its bytes come.

**Fix.** The page draws the map's own copy until all of the new file has taken its place, and says that one is on its way.
