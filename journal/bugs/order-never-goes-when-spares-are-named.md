# An order never reached a busy post when spares were named
- State: fixed
- Kind: promise
- Case: api/order-never-goes-when-spares-are-named
- Found by: a tester (a model)
- Test: `TestADoorKeepsRoomForUrgentRequests`

The post was at its limit of routine requests. It had room for the order, but not for the request for its status, so it counted as silent.

The status now uses the room that is kept for urgent requests. It is answered at once, so that cost nothing. See [which failures are final](../which-failures-are-final.md).
