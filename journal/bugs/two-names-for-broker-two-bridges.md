# Two bridges that named one broker differently took its session from each other
- State: fixed
- Kind: wrong
- Case: `bridges/two-names-for-broker-two-bridges`
- Found by: an independent tester (a model)
- Test: `TestABridgeThatNamesTheBrokerOtherwiseStandsByAndOneOnAnotherBrokerDoesNot` in `test/system/bridges`

**How it showed.** It changed hands 14 times in a minute, and 29 readings came twice.

**Cause.** The lease is named after the address as typed.

**Fix.** A second lease, named after the session alone, shows that there is a namesake. The later bridge then takes the session for three seconds and confirms nothing. If it is taken back, the broker is the same, and it stands by.

**Wrong turns.** With that lease held by the bridge and not by the address, a plain standby also ran the trial when it took over.

**Cost.** The first bridge reconnects once in five minutes. A second broker's bridge starts three seconds later.
