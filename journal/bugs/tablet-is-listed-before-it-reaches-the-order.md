# A tablet that keeps no packets was listed as having received an order that it had yet to reach
- State: fixed
- Kind: wrong
- Case: campaign seeds 288230376159811896 and 72057594046028130
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with those two seeds

**How it showed.** It broke `receipts`. In one seed a tablet with a full quota had delivered up to 2386, and was listed for order 2436. In the other a tablet with a dead disk stood at 493, and was listed for 502.

**Cause.** A tablet that has passed an order and lacks its packets fetches it again, to answer the roll call. It took itself to have passed the order once it was past the first packet that the order needs, which may be a block earlier.
So it fetched and confirmed an order that its readers could not get yet. Had its link then failed, the crew would never have seen it.

**Fix.** It must have delivered the order's own number (`HasPassed` in `ledger/orders.go`). The checker is as it was.

**Cost.** None. An order that a reader gets early is still listed at once.
