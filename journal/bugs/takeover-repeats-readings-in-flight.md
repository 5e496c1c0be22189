# A reading that was on its way when the post was lost can come twice
- State: open
- Kind: wrong
- Case: `takeover-repeats-readings-in-flight`
- Found by: an independent tester (a model)
- Test: `TestASuccessorPublishesNoReadingThatWasOnItsWay` in `internal/api/bridge`

**How it showed.** The control of `leads/mended-post-publishes-old-readings-again` repeated one reading in one try of five. So did the test of a spare's takeover, in 10 runs of 32 on a busy machine.

**Cause.** An update is delivered a moment before it is accepted, and the bridge confirms it to the broker only then. If the post is lost in between, the spare's
bridge is sent the reading again. The stream has an equal update, but a gauge may send one value twice.

**Why it is open.** [A mark](takeover-repeats-readings.md) on every update would tell most of these apart, at the price of a new field in all that readers get. It could not help where the first
copy is on the lost post's disk alone, and is recovered later. Dropping by payload alone would turn the repeat into a loss.

**Wrong turns.** The first guess was that a tablet had delivered the reading before the post had. The post had delivered it too: it is the answer that waits for one more round of receipts.

**Cost.** None, since nothing changed.
