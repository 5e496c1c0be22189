# A CoT sender that calls again can pass its own backlog, so that units move back
- State: open
- Kind: wrong
- Case: N91
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestABacklogWithNoTimesMovesNoUnitBack` in `internal/api/bridge/cotin`, which skips while it shows, and `TestABacklogThatWasPassedMovesNoUnitBack` for the part that is fixed

A new connection [waits only so long](sender-passes-its-own-backlog.md) for its host's earlier ones. What those bring afterwards is behind newer events in the stream.

**Fixed: ATAK and the map, for events with times.** An event is late if it comes over a host's earlier connection, and its time is before that of its uid's last event, from a later connection.
Its stamp is then put before that event's, so [the readers' vote](../pictures-in-any-order.md) keeps the newer one. The time alone would not do, since a clock may be set back. The bridge remembers at least 16,384 uids.
The cost is that such an event's stamp is not when it was read.

**Open.** The state goes by the stream, so it has the older event until the unit's next. Leaving the late event out would mend that, and lose it. And with no times, a unit still moves back.

**Proof.** This covers only events with no times. In one run a sender writes A, calls again and writes B, and the network holds A back. In the other, two programs on that host send B and later A, the second over a connection that was idle.
The bridge sees the same, and the runs need different last events. It cannot wait to find out, since an idle connection may stay so for good.
