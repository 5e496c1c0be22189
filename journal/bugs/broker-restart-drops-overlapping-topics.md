# Readings that matched two topics were dropped after the broker restarted
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestOverlappingTopicsLoseNothingAtABrokerThatHasRestarted` in `test/system/bridges`

**How it showed.** With `gauges/#` and `gauges/weir`, none of the 100 readings on the weir that came between a restart of mosquitto and the reconnection was published. All were confirmed. No release had this.

**Cause.** The bridge drops a copy whose subscription yields to another, and trusts that the other's comes too. For a session that it has read from its disk, mosquitto 2.0 queues only the first match's copy, with only that identifier. MQTT asks for all of them.

**Fix.** Filters are ranked in the order in which mosquitto tries them, so the copy that it keeps is the one that is published. Any rank does for a broker that follows MQTT.

**Wrong turns.** Leaving out a filter that another covers does nothing for `gauges/#` and `+/alarm`. Waiting for a copy's twin needs memory that a takeover between the two would lack.

**Cost.** None.
