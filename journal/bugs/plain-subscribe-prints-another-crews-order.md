# Plain `subscribe` and `state` printed another crew's order as bare words
- State: fixed
- Kind: wrong
- Case: `heard/plain-subscribe-prints-another-crews-order`
- Found by: a tester (a model)
- Test: `TestAnOrderToOthersAndASupersededValueDoNotPassForPlainWords`, `TestEveryMarkOfAnUpdateIsACaveatAndShowsInAWrappedLine`

**How it showed.** Boat 4 read "Abandon the boat", which was the reply to boat 3.

**Cause.** Each output chose its own marks to pass on.

**Fix.** `Update.Caveats` names them all. An order to others is wrapped in JSON, as a report is.

**What it cost.** A program that reads plain lines gets JSON for such an order.
