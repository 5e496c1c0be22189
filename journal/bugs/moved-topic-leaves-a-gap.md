# Moving an MQTT topic between bridges leaves a gap, and some brokers allow no change of topics
- State: open
- Kind: promise
- Case: N74
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestASwitchIsRefusedUntilTheBrokerKeepsItsRecord`, which pins it

A change of MQTT topics at a broker that retains nothing, or has no subscription identifiers, was "fixed" by refusing it, and a removed topic is no longer kept, so moving one leaves a gap unless the other bridge starts first.

At 89f110f the evidence was in bugs/takeover-in-a-switch-with-no-record, bugs/removed-topic-comes-back-with-another; CHANGELOG.md.

It has no fix yet.
