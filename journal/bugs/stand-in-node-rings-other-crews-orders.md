# A screen that read from a second node rang for other crews' orders

- State: fixed
- Kind: wrong
- Case: `brokers/stand-in-node-rings-other-crews-orders`
- Found by: a tester (a model)
- Test: `TestAStandInGivesAnOrderOnlyToTheCrewsThatItIsFor`

**How it showed.** While a `cot-out` read from its second node, an order to tablet-2 came to tablet-3's ATAK as its own.

**Cause.** An update said only whether it was for the node that gave it. The client cleared that mark on all that a stand-in gave.

**Fix.** An update carries its addressees' numbers, and the client tests the number of the reader's own node. If it has never heard that node, the order is marked `to_unsure`.

**What it cost.** One more field in an addressed update.
