# After an alarm had been removed, `cot-in` hid its uid's next one if a slower clock had timed it
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model), on the real programs
- Test: `TestNoAlertGivesWayToAnything` in `internal/api/bridge/cotin`

**How it showed.** Two gateways behind one address heard a tracker, and the one that had connected first was 60 s slow. The dispatcher removed an alarm that had come by the other.
The next alarm came by the slow one, and was in no ATAK, map or state. An expired breach of a geofence hid it too. No release had this.

**Cause.** [A fix](silent-backlog-is-passed.md) had an older alert give way to a newer one, and took that one to stand. But the bridge does not learn of every removal, expiry or cancellation.

**Fix.** Only a cancellation or a deletion can give way. An alert is published with its subject and its true stamp, whatever the bridge remembers. So a memory that is out of date can only keep an alarm on show.

The older alert had given way so that its own cancellation would not clear the newer. Now the bridge goes on setting ends against the newer. An earlier stamp on such an end would not do, since screens would set it against the older alert, and obey it. The tester also suspected that a post with a slow clock would defeat such a stamp.
So it has a mark, and screens pass over it with no look at any clock (`TestAnEndThatWasPassedLeavesTheAlarmAsItIs` in `internal/api/livemap`).

**Ways that lost.** To follow removals and expiries too would still leave the time in which the bridge has yet to learn of one. [The patch](../lost/a-late-alarm-is-ended-by-name.patch) has the code that was undone.

**Cost.** An older alert that comes late takes the newer one's place, with its older position and type, until the next repeat. A deletion that gives way leaves its unit on show too.
