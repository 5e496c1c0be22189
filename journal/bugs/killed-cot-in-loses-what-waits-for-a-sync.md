# A `cot-in` that is killed, or loses power, loses what it read during its last sync, and does not say so
- State: open
- Kind: loss
- Case: `test/restaged/load_bridges.py`, seed 942001, at a load of 420 on 32 cores
- Found by: a developer (a model), with a tester's load script
- Test: `test/open/record2/killed-cot-in-loses-what-waits-for-a-sync.py`

**How it shows.** That run lost 50 events in a row, about a second's worth. Their place fits its one kill of `cot-in`, which the script makes 0.3 s after the last event. Their times were not kept, so that is inferred.
With syncs of 1.5 s, three kills lost 13 markers of 46, and three clean stops none.

**Cause.** One loop writes and syncs the spool. What is read meanwhile is only in memory until that sync ends. On a sound disk that is some tens of milliseconds. Nothing was confirmed, since CoT has no acknowledgement, but the sender does not send it again.

**What a cure needs.** [`cot-out` had the same fault](killed-cot-out-loses-its-socket.md), and the proof there covers a power cut here too. Its three steps are not built for `cot-in`: to write while a sync is under way, to leave its sockets with a holder, and to say at the next start that it was killed.
The first alone would mend the test. But a spool's reader takes each write to show that the one before was whole, so it needs a change of that rule, or a file of its own.
