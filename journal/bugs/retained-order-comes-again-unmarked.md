# A retained order came again unmarked when its topic was put back
- State: fixed
- Kind: wrong
- Case: `brokers/retained-order-comes-again-unmarked`
- Found by: a tester (a model)
- Test: `TestARetainedMessageThatComesAgainIsMarked`

**How it showed.** A topic was removed and added again. Its retained order was published as new, and replaced a later one.

**Cause.** A retained copy was marked only after the broker had lost the session.

**Fix.** The folder remembers each topic's last retained message. An equal one is marked, and has no subject if a new subscription may have brought it.
