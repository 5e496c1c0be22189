# A photo killed a node that had many readers
- State: fixed
- Kind: crash
- Case: `programs/one-large-update-kills-a-node-with-many-readers`
- Found by: a tester (a model)
- Test: `TestNoCrowdOnAnyRouteTakesTheMemoryOrKeepsAnOrderOut`, `TestEveryReaderGetsEveryByteFromAShelfThatIsTooSmall`

**How it showed.** A tablet with 768 MB and 400 readers ran out of memory on updates of 1 MiB.

**Cause.** Every reader held the body, its JSON and a buffer that never shrank, about 3 MB in all. Nothing counted them.

**Fix.** A reader that waits holds 64 KiB. Longer texts lie once on a shelf of 64 MiB, and are read again from the log if that has dropped them. A reader that waits for the disk lets go of a large batch too. The case now peaks at 180 MB. See [the design](../memory-for-clients.md).

**What it cost.** 500 readers at 119 different photos took about twice the processor time.
