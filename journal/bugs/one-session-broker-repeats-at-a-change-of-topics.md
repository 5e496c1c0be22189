# A change of topics repeated the saved readings at a broker that names its clients
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAChangeOfTopicsRepeatsNothingAtABrokerWithOneSessionForAUser` in `test/system/bridges`

**How it showed.** With `use_username_as_clientid`, 20 readings that waited while a topic was added came twice.

**Cause.** The former session was taken to be gone, though such a broker has one session for both names. Its repeats then passed for new readings.

**Fix.** The one connection takes on the former sessions' deliveries, and knows them when they come again.

**Cost.** None.
