# An SOS that its crew reported late was shown twice, and one copy never ended
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnAlarmThatItsCrewReportsLateEndsWithItsRepeats` in `internal/api/bridge/cotout`

**How it showed.** A crew's node was down for 35 s, and `cot-in` heard its SOS too. There were two alerts, and the cancellation ended one.

**Cause.** The post's copy counted as the crew's only if [the report came within 30 s](sos-heard-by-multicast-too-is-never-cleared.md).

**Fix.** A crew whose device was known before the alarm may report it at any time. A repeat that only the post heard is the crew's too, if the crew has said more since, by both the device's clock and the post's.

**Cost.** A stolen tablet that [posed as a tracker](crew-poses-as-a-tracker.md) before its alarm is no longer held to 30 s. A crew whose first position reaches the post after its alarm still is, and the dispatcher must then remove the second copy.
