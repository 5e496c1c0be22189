# Widening a topic behind a backlog published its messages twice
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestATopicThatIsRemovedOrWidenedBehindABacklogHoldsUpAndRepeatsNoOrder` in `test/system/bridges`

**How it showed.** `--urgent-topic orders/boats` became `orders/#` while 3 MB waited behind a slow link. All 30 orders of the next 40 s came twice. So they did when an urgent topic became ordinary, or a `--topic` was widened under `--session`.

**Cause.** Old subscriptions end only once the new ones are granted, and the ordinary session's answer lay behind its backlog. Until then both were in force.

**Fix.** If that answer has not come in 250 ms, the bridge asks on a connection with no backlog whether the broker grants the same filters. It then writes a message behind its requests, and goes on when the other connection receives that.
The session's own answers are still checked when they come. An urgent session ends the subscriptions that its new ones cover as soon as those are granted.

**Wrong turns.** Writing each UNSUBSCRIBE right behind the SUBSCRIBE is simpler. But if the broker refused the new filter, it would keep no reading until the operator had noticed. Nor does it help between two connections.

**Cost.** One or two short connections at such a change. If the broker forbids `$tidecast/#`, or a filter is shared, the change still lasts as long as the backlog.
