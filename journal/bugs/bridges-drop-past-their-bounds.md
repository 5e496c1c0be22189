# Bridges leave out events and messages past their bounds, and only count them
- State: open
- Kind: loss
- Case: N58
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A full bridge (500,000 events, or 128 MiB on a low disk) drops UDP events; events over 65,480 bytes and MQTT messages over 1 MiB are left out; past 16 MiB from ATAK while the node is down, events are not sent. All are counted. Holds for UDP; the rest are bounds.

At 89f110f the evidence was in bridges.md, atak.md, mqtt.md.

It has no fix yet.
