# Making a topic urgent held up all orders while gauges kept sending
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestATopicThatIsMadeUrgentWaitsForNoSteadyStream` in `test/system/bridges`

**How it showed.** With 100 readings a second, neither an alarm nor an order was published in 60 s. No release had this.

**Cause.** [The fix for their order](topic-made-urgent-swaps-orders.md) waited for the ordinary session to be quiet, which under a steady stream it never is.

**Fix.** The wait ends after eight answers from the broker at the latest, which is about two seconds. Each answer comes behind all that the broker may send.

**Cost.** If the broker still holds part of the backlog back by then, a new order can pass an old one in that part.
