# A CoT sender that calls again can pass its own backlog, so that units move back
- State: open
- Kind: wrong
- Case: N91
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnEventThatIsReadLaterCountsAsLaterWhateverItsTime` in `internal/api/bridge/cotin`, which pins it, and for the part that is fixed `TestWhatAnAlertHasPassedDoesNotEndIt` in `test/system/bridges` and `TestACallThatWasHalfOpenAndThenWaitedToBeAcceptedMayBeTheEarlier` in `internal/api/bridge/cotnet`

A new connection [waits only so long](sender-passes-its-own-backlog.md) for its host's earlier ones. What those bring afterwards is behind newer events in the stream.

The case `bridges/connection-per-event-loses-order` failed in 2 of about 90 runs on a busy machine. In the one that was traced, a cancellation entered the stream just after the alert from the next connection, and so cleared it.
The system completes the two handshakes out of order. The case puts a queue on loopback, and there the bridge read 36 of 60,000 connections out of turn, as their stamps show. A bare listener in Python was handed 4 of 60,000 out of turn, and none on a loopback with no queue.
So any link that reorders packets can do this.

**Fixed: a newer alert is not cleared.** A listener is not told when a SYN came, but an accepted socket tells how long its handshake took, and how long ago that ended. Their sum bounds the SYN's time to within 20 ms.
A cancellation or a deletion gives way to an alert that is timed no earlier and shares an addressee, if it comes from the same host over another connection that may have been begun first.
It is still published, with no subject, and its stamp tells the screens to pass over it. An alert never gives way: [that hid true ones](removed-alarm-hides-the-next.md).
The rule was first measured with an earlier stamp in place of that mark. On real processes, with each cancellation's handshake held half open, 20 of 20 newer alerts were cleared before and none after. Ten cancellations over later connections, from a clock that had been set back, all took effect.

**Cost.** Take two programs behind one address, where the one with the older connection has the slower clock. Over that connection it cannot cancel or delete a uid that the other has raised, until its clock has passed that alert's time, or for 16 minutes. That holds even if the dispatcher has removed the alert meanwhile. The log says so.

**What is left.** A passed position, marker or alert still counts as the latest, and a passed alert stands after its cancellation. A cancellation with no time still clears it, as does one that the bridge reads after a restart.

**Fixed: an event that was under way.** One whose first bytes came before another event is stamped with their time (`TestAnEventThatWasHeldUpCountsFromItsFirstBytes`). So events count in the order in which they begin to reach the bridge.

**Tried, and undone.** [A patch](../lost/backdated-backlog.patch) called an event late if it came over a host's earlier connection, with a time before that of its uid's last event from a later one.
Two testers (models) then ran two programs behind one address, one with a wrong clock. A tracker's new alarm reached no ATAK, and a marker froze. That is worse than a unit that moves back until its next report.

**Proof.** In one run a sender writes A, calls again and writes B, and the network holds A back. In the other, two programs on that host send B and later A, the second with a slow clock, over a connection that was idle.
The bridge sees the same, and the runs need different last events. It cannot wait to find out, since an idle connection may stay so for good.

**Does the argument hold?** A tester (a model) who had not written it does not uphold it in full. The proof needs an idle connection, but an event whose first bytes came before the new call is provably the earlier.
That has since been built, as above. What is left is the proof's case: bytes of which the bridge had seen nothing.

**A second reader upholds this** as it is now (a model, and not the author). The order of two SYNs does not give the order of the two writes, so the proof also covers handshakes that end out of turn, and a cancellation with no time or after a restart.
Nor need the old connection be idle: a second program with a slow clock may send without a pause, so any wait must have a limit. Bytes that had reached the host before the new call are read first, since the 16 MiB that a new connection waits for exceed a socket's usual buffer.

**Fixed: the missing mark.** The proof shows only that the order is unknown. An event that comes over a connection which may be the earlier, and is timed before its uid's last, now says so in its remarks, which every screen shows. It is not reordered.
A cancellation with no time ends nothing if its connection is surely the earlier (`TestWhatALaterConnectionHasPassedIsMarkedAndEndsNothing`).

**Fixed: a restart.** Only what a killed run's sockets held can come after a restart. That is now judged against the events in that run's last spools and the alerts in the state, as if any other connection may have been the later
(`TestWhatAKilledRunsConnectionHeldIsJudgedByWhatThatRunHadHeard`). So an older end gives way, and an older event is marked. A connection's event is also marked if a datagram has passed it.

**What is left of that.** A spool goes once the mesh has accepted its 8 MiB. If the newer event's has gone, a position that was caught has no mark. So has an end, if no node gives the state within 250 ms of the restart. A late datagram has no mark unless it is an end.
