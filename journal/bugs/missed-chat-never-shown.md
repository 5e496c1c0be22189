# A chat message with a short life never reached a tablet that was away
- State: fixed
- Kind: promise
- Case: `bridges/missed-chat-never-shown`
- Found by: an independent tester (a model)
- Test: `TestChatIsServedForADayAndWithdrawnWithItsBranch` in `internal/api/bridge/cotout`

A message with a life of 20 s was dropped in silence after 25 s out of reach, because only alarms outlived their stale time.

Chat now stands for a day, as alarms do. For both, the day runs from the later of the stale time and the arrival, since a sender whose clock was a day behind had its alarm hidden too.
