# Past its bounds, the map leaves out new features, and forgets old orders
- State: open
- Kind: wrong
- Case: N60
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAFeatureThatWasLeftOutIsDrawnOnceThereIsRoom` in `internal/api/livemap`

The map leaves out new routine features past 50,000, and says so. It does not read them again once there is room. Past about 40,000 orders it forgets the oldest acknowledged ones, which may show again.

**Fixed in part.** It [starts with a huge file](map-does-not-start-with-a-huge-file.md), and [orders wait for room in the panel](one-crew-pushes-an-order-off-every-map.md). A full map still draws what is urgent, up to twice its bytes (`TestAFullMapStillDrawsWhatIsUrgent`).
