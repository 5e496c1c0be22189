# A batch that was refused part way could get a reset for its answer
- State: fixed
- Kind: promise
- Case: `TestRefusals` in `internal/api/httpapi`, on a busy machine
- Found by: review
- Test: `TestARefusalReachesAClientThatIsStillSending` in `internal/api/httpapi`

**How it showed.** That test failed once in about 150 runs. Its batch of too many updates got "connection reset by peer", and not 413.

**Cause.** The node refused at the first line too many, and closed the connection with the rest unread. Other refusals read on first.

**Fix.** This one reads on too, unless the client has stalled.

**Cost.** Such a batch keeps its share of memory until the rest has come, its client hangs up, or it has stalled for 30 s.
