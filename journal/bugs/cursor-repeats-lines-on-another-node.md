# `subscribe --cursor` repeated lines when it went on at another node
- State: fixed
- Kind: wrong
- Case: `programs/cursor-repeats-lines-on-another-node`
- Found by: a tester (a model)
- Test: `TestLinesThatAnotherNodeGaveAreNotPrintedAgainWhereverTheWriteWasCut`

**How it showed.** Killed after a write and run again at another tablet, it left 302 lines for 201 updates.

**Cause.** It knew its own lines only by their bytes, and `for_others` differs from node to node.

**Fix.** A line of JSON that starts with the same number and cursor is the same line. If it was cut short after they differ, it is written anew.

**What it cost.** Nothing.
