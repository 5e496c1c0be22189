# On a card with slow syncs, `subscribe --cursor` into a pipe cannot keep up with the stream
- State: open
- Kind: promise
- Case: `clients2/pipe-subscriber-falls-behind-on-a-slow-card`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/pipe-subscriber-falls-behind-on-a-slow-card.py`

**How it shows.** It takes plain use. The tester saw this: With syncs of 25 ms (a delay added by strace), `subscribe --cursor FILE | program` had 3,644 of 7,497 updates after 25 s at 300 a second. 89f110f had 7,437.

**Cause.** It syncs its cursor before each 4,096 bytes, which is what keeps its promise through a power cut. At 300 updates a second that allows 13 ms for a sync.

**Proof.** After a power cut the command knows only what its card had synced, and a pipe says nothing of what was read. To skip nothing, it must resume at or before the least that it may have written. To repeat at most 4,096 bytes, it must resume within 4,096 of the most. So no state of the card may stand for two outputs that differ by more than that, and each 4,096 bytes need a sync that ends before the next are written. At 25 ms that is 164 KB a second. A program that saves its own cursor has no such limit.

**A second reader upholds this.** That was a tester (a model) who had written neither the proof nor the code.

**Open again.** The proof rests on the bound of 4,096 repeated bytes, which is this project's own choice. Repeats are now marked, so the command could write more for each sync while it is behind. That would change a promise.
