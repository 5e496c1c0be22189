# With an access list, mosquitto 2.0.11 drops readings between its restart and the bridge's next connection
- State: open
- Kind: loss
- Case: N72
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestTheBridgeWarnsJustIfARestartedBrokerHasDiscardedReadings` and `TestABridgeThatMayWriteNothingSaysThatItCannotTestTheBroker` in `test/system/bridges`, which pin it

Loaded runs lost 150 to 1,380 readings each.

**Fixed: the silence.** The bridge [finds this out and warns](newer-mosquitto-drops-readings-unnoticed.md). One that may write no notes, or gets only one session, cannot make that trial. It now says so whenever it resumes a session.

**Proof.** The broker restarts, and a sensor connects before the bridge can. In one run the sensor sends a reading, which the broker confirms and discards. In the other it sends none.
The broker numbers only what it queues, so it sends the bridge the same bytes in both. No waiting brings a reading of which no copy is left.

**Does the argument hold?** A tester (a model) who had not written it says: for the part that it claims.
