# Expired orders sounded again under a spare with a slow clock
- State: fixed
- Kind: wrong
- Case: `tablet/expired-orders-sound-again-under-a-spare-with-a-slow-clock`
- Found by: a tester
- Test: `TestExpiryGoesByThePostsClockWhateverTheTabletsSays` in `internal/api/livemap`

The map undid an expiry whenever the post's time fell, which the state never does. Now [the judge](../one-judge-for-the-screens.md) brings back only what a current node's state still has.
