# A reader of history froze the live reader on a link that had room for both
- State: fixed
- Kind: promise
- Case: K30
- Found by: review
- Test: `TestHistoryGetsWhatALiveReaderLeaves` in `internal/protocol/ledger/backlog`

**How it showed.** On a link of 300 packets/s under a stream of 160, a reader of history got 87.5% of the stream's rate. After 48 s it was given the whole link all the same, and the live reader stood still.

**Cause.** The tablet pressed when history was slower than the stream, and let go only when the link brought twice the stream. [Both promises fit](K30.md) from 1.85 times on.

**Fix.** The tablet keeps a balance of what history has had beyond 85% of the stream, up to a second's intake either way. It holds up a live reader only once that is spent. Between 1.85 and 2 times, it lets go as soon as the balance is made good.

That balance has since gone, because [a live reader now always comes first](K30.md).

**Not taken.** Moving the two thresholds alone. After one second of pressing, the live run takes the whole link to catch up, so history looks starved again. The two would take equal turns, and 150 a second is too little for a stream of 160.

**Cost.** Between 1.85 and 2 times, a long history takes about twice as long as it did with the whole link. Near 1.85 times there is little room to spare, so a live reader that has fallen behind catches up slowly.
