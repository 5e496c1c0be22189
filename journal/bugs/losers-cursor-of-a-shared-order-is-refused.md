# The post answers 404 for the losing side's cursor of an order that both sides of a split logged
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

The order is not recovered, so the post's log never names that cursor.

It has no fix yet.
