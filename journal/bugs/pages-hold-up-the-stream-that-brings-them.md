# A current tablet fetches pages ahead of the stream that is bringing them
- State: fixed
- Kind: promise
- Case: kept trial 4611686018436525067, part of N122
- Found by: that trial, when other changes moved its timing
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

**How it showed.** A tablet that was half a second behind stood still for 2.5 s with its link full. The post waited, and the site got 83% of its cut.

**Cause.** A reader of the state sought 17 packets of a page that the live run had brought, and had yet to store. Pages go before the stream, and were never left to the scheduler. The same packets were fetched about ten times over,
most likely because nothing could prove them before their batch's signature, which waited behind them in the stream.

**Fix.** A page that the live run is about to reach is left to it for 2.5 s, as an order is. The trial then passes on 20 other seeds of 20. Before, 1 or 2 of 6 failed.

**Cost.** If the live run stalls just then, the page comes 2.5 s later.
