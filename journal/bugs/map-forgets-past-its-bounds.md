# Past 40,000 orders, the map forgets that the oldest were acknowledged
- State: open
- Kind: wrong
- Case: N60
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnAcknowledgedOrderThatIsForgottenStaysSilent`, which skips while it shows, and for the part that is fixed `TestAFeatureThatWasLeftOutIsDrawnOnceThereIsRoom`, in `internal/api/livemap`

Past about 40,000 orders the map forgets the oldest acknowledged ones, which may show again when it reads the stream again. It leaves out new routine features past 50,000, and says so.

**Fixed in part.** What was left out was never drawn. The map now reads the stream again once it has room for all of that, or for a quarter of what it held. That costs one reading of the history, during which the picture is called partial.
It also [starts with a huge file](map-does-not-start-with-a-huge-file.md), and [orders wait for room in the panel](one-crew-pushes-an-order-off-every-map.md). A full map still draws what is urgent, up to twice its bytes (`TestAFullMapStillDrawsWhatIsUrgent`).
