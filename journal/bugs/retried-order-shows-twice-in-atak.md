# An order that was retried at the next post showed twice in ATAK
- State: fixed
- Kind: wrong
- Case: `connectors/retried-order-shows-twice-in-atak`
- Found by: a tester
- Test: `TestAnOrderThatIsRetriedAtTheNextPostComesOnce` in `internal/api/bridge/cotout`

A message's id was its cursor, and the retry had another. It is now the update's name.
