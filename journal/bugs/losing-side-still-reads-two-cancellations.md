# ATAK on the side that lost a split read two cancellations of one order
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model), on real processes
- Test: `TestTheSideThatLosesASplitReadsOneCancellation` in `internal/api/bridge/cotout`

**How it showed.** Both sides' dispatchers cancelled one order. After the heal, ATAK on the losing side had two CANCELLED lines.

**Cause.** When its own side's cancellation is stranded, the order stands for a moment and is sent again. ATAK drops that copy by its id. But the bridge took it for a new order, so the winner's cancellation was news.

**Fix.** Only an order that the connection has not had makes the next cancellation news.

**Cost.** A connection keeps the id of each order that it has had on a subject.
