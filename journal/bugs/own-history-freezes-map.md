# The map's own reading of old photos froze it, and it blamed another program
- State: fixed
- Kind: wrong
- Case: `map/own-history-freezes-map`
- Found by: an independent tester (a model)
- Test: `TestSlowHistoryIsReadInShortTurns` in `internal/api/backfill`

A step was 1,000 updates of any size. After 48 s on one, the node gave that reader the links, and the picture stood still for 38 s of 90.

A turn now ends after 5 s, and the reader keeps away for 1.5 s. Ending the turn is not enough by itself, since the node knows a reader only by its place, and counts one that is back within a second as the same.
The node goes on fetching for 10 s after a reader has gone, so the rest leaves the link in use.
