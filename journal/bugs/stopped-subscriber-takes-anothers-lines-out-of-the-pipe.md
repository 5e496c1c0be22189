# A subscriber that was stopped took another's lines out of their pipe
- State: fixed
- Kind: loss
- Case: `programs/stopped-subscriber-takes-anothers-lines-out-of-the-pipe`
- Found by: a tester (a model)
- Test: `TestAStopLeavesWhatAnotherWriterHasPutInThePipe`, `TestSubscribersTakeTurnsInOnePipe`

**How it showed.** Two printed into one pipe, and one was stopped 20 times. The program never got 768 of the other's readings.

**Cause.** A stop takes back its unread write, and knew that only by its length.

**Fix.** Subscribers lock the pipe from each write until it is read, and a stop compares the bytes, for writers that take no lock. To take nothing back was weighed: a stop would then either wait for a program that may be waiting for it, or repeat a write each time.

**What it cost.** Two system calls a write.
