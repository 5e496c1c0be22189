# Cancelling one order of an MQTT topic cancelled them all
- State: fixed
- Kind: wrong
- Case: `tablet/cancelling-one-mqtt-order-cancels-another`
- Found by: a tester
- Test: `TestCancellingOneOrderOfATopicLeavesTheOthers` in `internal/api/livemap`

A topic's orders share a subject, and the dispatcher's screen removed that. It now publishes an ending that names the one order. A removal of the whole subject by hand quotes every order that it ends.
