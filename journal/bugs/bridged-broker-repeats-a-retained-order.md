# A bridged broker repeated a retained order with no mark
- State: fixed
- Kind: wrong
- Case: `brokers/bridged-broker-repeats-a-retained-order`
- Found by: a tester (a model)
- Test: `TestARetainedMessageThatComesAgainIsMarked`

**How it showed.** At each restart of the site's broker, a gateway sent its retained order again, which replaced a later one.

**Cause.** The bridge did not ask to be told which messages are retained, so those looked like any other.

**Fix.** It asks, and marks one that equals the last. It keeps its subject, since [a sender may mean the same again](retained-order-given-again-leaves-the-state.md).

**What it cost.** A gauge that retains the same value twice in a row has the second marked.
