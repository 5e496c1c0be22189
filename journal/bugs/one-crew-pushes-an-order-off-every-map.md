# One crew's reports pushed an order off every map
- State: fixed
- Kind: wrong
- Case: `tablet/one-crew-pushes-an-order-off-every-map`, part of N60
- Found by: a tester
- Test: `TestNoCrewAndNoChatPushesAnOrderOrACallOutOfThePanel` in `internal/api/livemap`

The panel dropped its oldest alert, whoever had sent it, and later marked the dropped ones as dismissed. The panel is now a view of all that stands. The post's orders have 200 places of their own, each source gets its newest in first, and the rest come as there is room. Only past 12 MiB of alerts is one dropped, from the source that has most, and counted.
