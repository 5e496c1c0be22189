# Mosquitto 2.0.12 to 2.0.22 drops the readings that come while the bridge is stopped, and the bridge does not notice
- State: open
- Kind: loss
- Case: `connectors/newer-mosquitto-drops-readings-unnoticed`
- Found by: an independent tester (a model)
- Test: `test/open/connectors/newer-mosquitto-drops-readings-unnoticed.py`

**How it shows.** It takes one ordinary fault (a restart of the bridge), at a broker with `per_listener_settings true`. The case needs mosquitto 2.0.20 on the PATH (conda-forge), and gives ERROR with Debian's 2.0.11, which does not have the fault. The tester saw this: all 50 readings that the broker confirmed while the bridge was stopped are lost, with no access list and no restart of the broker. The bridge says only "subscribed, and resumed session".

**Cause.** Those brokers queue nothing for a client that has disconnected. They use no packet ids for what they drop, and a gap in those is all that the bridge looks for.

It has no fix yet.
