# A `cot-in` that was killed lost the events that it had yet to read
- State: fixed
- Kind: loss
- Case: freeze it, send to it, and kill it
- Found by: a developer (a model), while fixing a related bug
- Test: `TestWhatASenderHasWrittenOutlivesAKillOfCotIn`, `TestOnlyWhatWasSavedLastIsLeftOutOfACatch`

**How it showed.** Ten markers that were sent to a frozen bridge went with it when it was killed. CoT has no acknowledgement, so their sender never knew.

**Cause.** Only `cot-out` had a second process to hold its sockets.

**Fix.** Both bridges read through [the catcher](../catching-a-killed-bridge.md), by one piece of code. It holds `cot-in`'s connections, listeners and datagram sockets. A datagram that had been read and not yet written can still be lost, as on any network.

**What it cost.** A sleeping process, and 50 bytes in each event's record. In three alternate runs on a busy machine, one stream gave 9,600 to 12,300 events a second against 10,800 to 14,200, and a connection for each event 540 to 750 against 830 to 880.
