# An ATAK that was slow to give its position could not acknowledge
- State: fixed
- Kind: promise
- Case: `connectors/order-cannot-be-acknowledged-after-a-slow-hello`
- Found by: a tester
- Test: `TestAClientThatIsSlowToSayWhoItIsCanStillAcknowledge` in `internal/api/bridge/cotout`

Orders waited 1 s for the client's uid, and then went to All Chat Rooms for good. They now wait 2 s, and go again privately once the uid comes. A client that is slower still has each order in both rooms.
