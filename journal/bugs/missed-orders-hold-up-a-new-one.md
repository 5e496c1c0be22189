# A new order waited over two minutes behind those that a tablet had missed
- State: fixed
- Kind: promise
- Case: `sizes/missed-orders-hold-up-a-new-one`
- Found by: a tester (a model)
- Test: `TestANewOrderDoesNotWaitLongBehindThoseThatATabletMissed`

**How it showed.** A tablet missed 1,000 orders, and came back on a link of 100. A new one reached `subscribe --urgent` after 135 s.

**Cause.** Orders come in order, and those that are fetched ahead of the stream get an eighth of a link. The rest went to a backlog that nobody was reading, and that the link could never clear.

**Fix.** Missed orders take the tablet's own links whole, if no reader there or beyond waits for the stream, or the links could not bring it. The new order comes after 13 s.

**What it cost.** Such a tablet's backlog waits meanwhile. The wait still grows with the absence, at the link's rate.
