# A hole that had just been mended let a branch's older values undo later removals
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model), in a record of clients under faults
- Test: `TestAHoleIsReadAsSoonAsItIsMended` in `internal/protocol/ledger/repeat`

**How it showed.** Three roads were set "open" on the losing side of a split, and removed later on the winning side. One bad sector at the winning post took the removals, and its tablets mended that at once. Two of the roads came back in every state, for good. No release had it.

**Cause.** The post read what it had missed again only every 5 s. Meanwhile its log had no hole, so it took the missed packets for lost for good, and judged without them.

**Fix.** It reads them again as soon as the log holds more of that part, and judges nothing until then. That costs a count of the log's runs for each judgement, while there is a hole.

**By reading, not staged.** The tester notes that `placeLate` takes no account of missed packets at all.
