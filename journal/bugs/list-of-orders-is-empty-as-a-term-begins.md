# The list of orders was empty for a moment as the post began a term

- State: fixed
- Kind: wrong
- Case: seed 9104 of a tester's load script
- Found by: a tester (a model)
- Test: `TestAPostThatIsOpeningItsTermGivesNoEmptyListOfOrders` in `internal/node`

**How it showed.** Under load, 2 answers of 79 were 200 and empty while a working post changed its term. A plain restart of the post showed it too.

**Cause.** A post that is polling does not lead yet, so it gave the empty list that a tablet gives.

**Fix.** `Node.Orders` fails for as long as the node polls, and `/v1/orders` answers 503. On real nodes, none of 1,269 lists across a restart was then empty.

**What it cost.** A program must ask again after a 503.
