# The MQTT bridge once stopped with readings unpublished, and a flood of equal readings keeps a change of topics from ending
- State: open
- Kind: hang
- Case: N106
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestASwitchEndsInAFloodOfEqualReadings` in `internal/api/bridge/mqtt`, which skips while it shows

Two MQTT runs stopped with thousands of readings unpublished, and only one was traced; the bridge can still pause for 7 s after kills, and a flood of equal readings keeps a change of topics from ever ending.

At 89f110f the evidence was in journal/a-witness-names-the-offer.md, journal/a-switch-is-one-saved-record.md.

The test shows the flood in the model. Every topic is published meanwhile, but a second change has to wait. To end the change anyway would repeat or lose a reading.

Ten new seeds of `connectors/load_mqtt.py` did not stall. Their broker allows notes, and the two that stalled did not, so the untraced run stays untraced.
