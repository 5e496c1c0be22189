# A takeover repeats the first readings after a change of topics or an upgrade
- State: open
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `test/open/connectors/first-takeover-after-a-change-repeats-readings.py`

**How it showed.** The first 20 readings after a change of topics were on their way when the bridge was killed. A standby published them all again.

**Cause.** [A bookmark](takeover-repeats-readings-in-flight.md) is left with each confirmation, and when a session is made with no former one. Between a change and the next confirmation there is none.

**Why it is open.** A bookmark holds only if it names the broker's next packet id, which an idle bridge with a resumed session does not know. One that named none would outlast the confirmations of an earlier release's spare, and lose readings.

**Cost.** None, since nothing changed.
