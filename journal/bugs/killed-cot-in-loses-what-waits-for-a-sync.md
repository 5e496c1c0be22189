# A `cot-in` that was killed lost what it had read during its last sync, and did not say so
- State: fixed
- Kind: loss
- Case: `test/restaged/load_bridges.py`, seed 942001, at a load of 420 on 32 cores
- Found by: a developer (a model), with a tester's load script
- Test: `TestEachEventThatIsWrittenAheadOutlivesAKillAndGoesOnce` and `TestAnEventThatWentUnsavedIsNotFoundAheadByTheNextRun` in `internal/api/bridge`, and `TestCotInSaysJustIfItWasKilled` in `test/system/bridges`

**How it showed.** That run lost 50 events in a row, about a second's worth. Their place fits its one kill of `cot-in`, which the script makes 0.3 s after the last event. Their times were not kept, so that is inferred.
With each sync made to take 1.5 s by strace, three kills lost 13 markers of 46, and three clean stops none. With the fix the kills lost none.

**Cause.** One loop writes and syncs the spool. What was read meanwhile was only in memory until that sync ended.

**The fix.** Each event is at once written to a second file beside its spool, which is never synced. The next run takes from it what the spool lacks. A run makes one as it starts, and a clean stop removes it, so a run that finds one says that the last did not stop in good order.

| Option | Why not, or why |
| --- | --- |
| [`cot-out`'s catcher](../catching-a-killed-bridge.md), which leaves bytes in the socket until they are synced | It has nothing for datagrams, and so for multicast. A sender could write only 96 KiB for each sync, so a disk that hangs would hold up its alarm. Caught events would also be stamped when they are replayed, above newer ones. |
| Write to the spool while its sync is under way | Its reader takes each write to show that the one before was whole. |
| **A second file** | Chosen. It costs a write to memory for each batch, and up to 8 MiB of disk. |

**Wrong guess.** At first the next run took only what came after the spool's last message. A write that is cut short can leave a later message without an earlier one, which two of the test's kills showed.

**What is left** is told at the next start, and nothing of it was confirmed, since CoT has no acknowledgement. A power cut loses what is not synced, as [in any design](killed-cot-out-loses-its-socket.md).
A kill loses [what is still unread in a socket](killed-cot-in-loses-its-socket.md), which is open.
