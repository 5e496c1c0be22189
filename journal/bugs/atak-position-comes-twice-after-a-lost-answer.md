# ATAK's position, or the repeat of an alarm, was sent twice if the node's answer was lost
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), as the cost of [another fix](forgotten-retry-replaces-a-newer-report.md)
- Test: `TestAPositionWhoseAnswerIsLostIsSentAgainUnderItsKey` in `internal/api/bridge/cotout`

**Cause.** `cot-out` sent them with no key, so that each would replace the last at a node that is cut off. It still tried again after a broken connection.

**Fix.** All that it sends has a key. The first try says that the key is new, so it replaces others at once (`TestAKeyThatIsNewReplacesAPositionAtOnce` in `internal/protocol/uplink`). The fix costs nothing.
