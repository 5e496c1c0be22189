# An emergency or a chat message that two bridges hear can come twice if it is slow
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review, with a load of an independent tester (a model)
- Test: `TestAGroupsAlertThatWaitsLongAtThePostComesOnce` in `internal/api/bridge/cotin`

**How it showed.** Two bridges heard one group on an overloaded mesh, and the post's links faded seven times. Of 4,956 markers and alerts, one alert came twice. The slowest alert had taken 8 s.

**Cause.** From the code: the second bridge gives the first three seconds to publish an urgent event, or six while anything waits at the post. It cannot see whether the first has heard the event, and its offer is only slow.

**Fix.** Each bridge offers it at once, [under a name made from its content](../named-alerts.md). That entry has the cost.
