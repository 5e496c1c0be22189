# A removed SOS was drawn on a late tablet
- State: fixed
- Kind: wrong
- Case: `tablet/removed-sos-is-drawn-on-a-late-tablet`
- Found by: a tester
- Test: `TestEveryMapEndsWithWhatStands` in `internal/api/livemap`

The dispatcher's removal had no subject, so only the history had it. It is now an ending, which [the judge](../one-judge-for-the-screens.md) finds in the state.
