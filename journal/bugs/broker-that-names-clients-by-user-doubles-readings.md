# A broker that names clients after their user made a bridge's connections end each other
- State: fixed
- Kind: wrong
- Case: `clients/broker-that-names-clients-by-user-doubles-readings`
- Found by: an independent tester (a model)
- Test: `TestABrokerThatNamesClientsAfterTheirUserLosesAndRepeatsNothing` in `test/system/bridges`

**How it showed.** With mosquitto's `use_username_as_clientid`, the bridge reconnected for ever, and most readings came twice.

**Cause.** It always opened an urgent session too, and the broker gave both one id.

**Fix.** At its start it connects under a name that nobody has used. If the broker has a session for that, the bridge keeps to one connection, and refuses `--urgent-topic` with the reason.

**Wrong turns.** mosquitto 2.0 does not tell of the id that it assigns.

**Cost.** Such a broker has no copy of the notes.
