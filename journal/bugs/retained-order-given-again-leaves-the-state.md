# A retained MQTT order that is given again does not enter the state

- State: fixed
- Kind: wrong
- Case: `retained-order-given-again-leaves-the-state`
- Found by: a tester (a model)
- Test: `TestARetainedMessageThatComesAgainIsMarked`

**How it showed.** With no fault, "evacuate" was sent retained, "all clear" not retained, and "evacuate" retained again. The state said "all clear" for good.

**Cause.** It came with [the guard against a bridged broker's repeats](bridged-broker-repeats-a-retained-order.md), which takes the subject off any such message, even on an idle connection.

**Fix.** An order is judged like a reading. It is marked, and loses its subject only where the broker may have sent it for a new subscription.

**What it cost.** A bridged broker's repeat takes the subject again, with its mark. It reaches the bridge as the same packets as an order that is given again, so one rule must serve both. This one never leaves the state wrong with no mark.
