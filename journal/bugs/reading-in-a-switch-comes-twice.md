# A reading that comes in the middle of a switch of topics is published twice
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestAReadingInTheMiddleOfASwitchComesOnce` in `test/bridges`, which skips while this shows

**How it shows.** `g/+` becomes `g/#`. A reading that the broker takes between the new subscription and the end of the old one comes twice. A bridge that is killed while a topic moves between its queues leaves both in force until it is back.
It is what is left of [a wider bug](stop-in-a-change-doubles-readings.md).

**The argument.** MQTT has no request that does both, and the two copies look like two equal readings.

**Why it is open.** A second reader rejects that, for equal readings too. A copy says which subscription or queue it came by. So the bridge could subscribe, send itself a marker, and only then unsubscribe. Of what both filters match, it would
keep the old subscription's copies before the marker, and the new one's after it. No payloads are compared. That needs subscription identifiers, and a broker that queues all copies of a message before it takes the next, as mosquitto does.
The record must also say whether the marker has passed. It was not built.
