# The test of a long MQTT message failed on a busy machine
- State: fixed
- Kind: promise
- Case: its test, seen once
- Found by: repeating each test that runs in real time
- Test: `TestAMessageThatIsTooLongForAnUpdateIsPutAsAFileThoughTheBridgeIsKilled` in `test/system/bridges`

**Cause.** The test gave `mosquitto_pub -l` a line of 17 MB. That took it 8 s of processor time, and the test kills it after a minute. The failed run lasted two minutes, and the bridge never got the message.

**Wrong guess.** That the bridge had stopped reading.

**The fix.** The same message goes with `-s`, which reads it whole.
