# A retained MQTT order that is given again does not enter the state

- State: open
- Kind: wrong
- Case: `retained-order-given-again-leaves-the-state`
- Found by: a tester (a model)
- Test: `test/open/remains/retained-order-given-again-leaves-the-state.py`

**How it shows.** With no fault, "evacuate" was sent retained, "all clear" not retained, and "evacuate" retained again. The state said "all clear" for good.

**Cause.** It came with [the guard against a bridged broker's repeats](bridged-broker-repeats-a-retained-order.md), which takes the subject off any such message, even on an idle connection.
