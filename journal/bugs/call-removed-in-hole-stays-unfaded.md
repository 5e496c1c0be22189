# A call whose removal lay in a hole was drawn at full strength
- State: fixed
- Kind: wrong
- Case: `map/call-removed-in-hole-stays-unfaded`
- Found by: an independent tester (a model)
- Test: `TestWhatAHoleMayChangeIsFaded` in `internal/api/livemap`

The page faded only what an unread gap might change, and passed over gaps that the node had lost. It now fades up to the newest gap of either kind. What is older than a lasting hole stays faded until it is published again.
