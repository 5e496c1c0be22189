# The list of orders is empty for a moment as the post begins a term

- State: open
- Kind: wrong
- Case: seed 9104 of a tester's load script
- Found by: a tester (a model)
- Test: `test/open/remains/list-of-orders-is-empty-as-a-term-begins.py`

**How it shows.** Under load, 2 answers of 79 were 200 and empty while a working post changed its term. A plain restart of the post shows it too.

**Cause.** `RollCall.Newest` gives nothing while the node does not lead or its list is out of date, and `Node.Orders` passes that on as an answer.
