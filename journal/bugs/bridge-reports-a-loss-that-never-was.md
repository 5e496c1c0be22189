# The MQTT bridge told of dropped readings when none was lost
- State: fixed
- Kind: wrong
- Case: `bridge-reports-a-loss-that-never-was`
- Found by: a tester (a model)
- Test: `TestIDsThatABrokerPassesOverForOverlappingFiltersAreNoLoss`

**How it showed.** With two topics that overlap, a clean restart of mosquitto made the bridge report dozens of drops, though it published every reading.

**Cause.** For a queue that it has read from its disk, mosquitto numbers a copy for each matching filter, and keeps only the first.

**Fix.** The bookmark says how many ids may be passed over after the last reading.
