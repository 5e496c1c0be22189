# ATAK was told that an order was cancelled, but not which
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester
- Test: `TestACancellationHasTheWordsOfItsOrder` in `internal/api/bridge/cotout`

The message gave the order's subject, which ATAK's chat never shows. It now quotes the order, if that is among the last 4,096 that the bridge has read.
