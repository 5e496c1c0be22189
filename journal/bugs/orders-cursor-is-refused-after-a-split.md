# An order's cursor is refused after a split
- State: fixed
- Kind: promise
- Case: `crews/orders-cursor-is-refused-after-a-split`
- Found by: a tester (a model), on real processes
- Test: `TestOrdersOfAStrandedBranchKeepTheirCursorsAndAcknowledgements` in `internal/node`

The post found an order only by its present place, so the cursor that `publish` had given got 404 once the order was recovered.

One function now finds an order by its present or first place, for the post and for tablets. It may read all urgent updates since the split.
If the winner had logged a retry itself, nothing is recovered, and its log has no trace of the loser's cursor. That still gets 404.
