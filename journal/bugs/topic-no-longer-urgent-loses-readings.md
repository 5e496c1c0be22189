# The urgent session was left unread, and still subscribed, once no topic was urgent
- State: fixed
- Kind: loss
- Case: `bridges/topic-no-longer-urgent-loses-readings`, `bridges/urgent-again-replays-old-orders`
- Found by: an independent tester (a model)
- Test: `TestWhatWaitsGoesOnceAndInOrderHoweverTheTopicsChange` in `test/system/bridges`

**How it showed.** 0 of 50 readings that waited in it were published. If an urgent topic was added again, 50 old orders came a second time.

**Cause.** It was opened only while there were urgent topics.

**Fix.** Both sessions are always opened, and each is unsubscribed from what it should no longer have. A broker that rejects the unneeded one stops nothing.

**Cost.** One more connection to the broker.
