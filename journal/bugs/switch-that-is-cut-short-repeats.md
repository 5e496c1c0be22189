# A switch of topics can repeat readings if it is cut short, or they are equal
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestASwitchRepeatsNothingThoughItIsCutShortOrItsReadingsAreEqual` in `internal/api/bridge/mqtt`, and `TestASwitchThatIsLeftHalfMadeRepeatsAndLosesNothingThoughTheBrokerRestarts` in `test/bridges`

**How it shows.** [The two copies of a reading in a switch](reading-in-a-switch-comes-twice.md) were both published if the connection ended, or if equal readings came in two steps.

**Cause.** The counts that paired them lived in one connection's memory.

**Fix.** [One saved record says which copies count](../a-switch-is-one-saved-record.md).

**Limits.** In each, two equal copies may be one reading or two, and leaving one out could lose a reading.

- *The broker has no subscription identifiers.* A copy then does not say which subscription it is for, nor whether the other was in force.
- *A filter is shared.* The twin may have gone to another client.
- *The broker keeps no record, or has no room for it, and another folder takes over in a switch.* That bridge does not know the earlier topics.
- *A switch is cut short at a broker that sends a reading's copies apart, and in another order than mosquitto.* A counted copy and then a filter's first is also what a restarted mosquitto sends for two
  equal readings. That costs at most one repeat for each filter and connection.
- *Another change is waiting, and eight tries were unclear,* or the broker refuses an old filter. Waiting longer would lose the next topics' readings, so the bridge decides, and says so.
