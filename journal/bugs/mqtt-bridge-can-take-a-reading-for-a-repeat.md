# The MQTT bridge can take a new reading for a repeat

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestAnEqualReadingIsPublishedThoughDropsHaveBroughtItsIDRound`, which is expected to fail

**How it shows.** At a model broker that drops a whole round of packet ids between two equal readings, a kill just then loses the second.

**Cause.** A reading has no name but its packet id. [A broker that goes back](reused-packet-ids-lose-readings.md) to just where the bridge's list begins can give equal readings equal ids. [The design](../mqtt-one-bridge.md#what-is-left-open) has the other two ways.
