# A stopped tablet forgets an order that it showed
- State: fixed
- Kind: wrong
- Case: `crews/stopped-tablet-forgets-an-order-that-it-showed`
- Found by: a tester (a model), on real processes
- Test: `TestATabletThatIsFarBehindFetchesOrdersThatItForgotInACrash` in `internal/lab/sim`, and `TestWhatTheStateGaveCanBeAcknowledgedAfterAStopWithNoLogOrLink` in `internal/node`

A tablet that is far behind has its orders only in memory. Its book was saved every 10 s and not at a stop, and its reader was past the order, so nothing fetched that again.

The book is now saved at a stop, and within a second for such an order. The tablet also fetches an order that it is asked to acknowledge, or that is called while a reader is past it. Those packets come out of its link.
