# A removed order sounded on a late tablet
- State: fixed
- Kind: wrong
- Case: `tablet/removed-order-sounds-on-a-late-tablet`
- Found by: a tester
- Test: `TestEveryMapEndsWithWhatStands` in `internal/api/livemap`

The reader of urgent updates brought the order, while its routine removal lay in unread history. For [the judge](../one-judge-for-the-screens.md), an exact state ends whatever it lacks.
