# The export of a stopped node whose card had turned read-only is short, and says nothing

- State: open
- Kind: wrong
- Case: what is left of `remains/export-of-a-stopped-node-with-a-failing-card-is-short`
- Found by: a tester (a model)
- Test: `test/open/remains/export-from-a-failed-card-is-short.py`. The part that is fixed has `TestAnExportFailsIfItsNodeHasStoppedWithoutSavingWhatItDelivered`

**How it shows.** A tablet delivered 200 updates from memory. After it had stopped, its export had none of them, and both commands exited 0.

**Cause.** Only the running node knows what its disk lacks, and it cannot write that down.

**Mended in part.** [A clean stop exits 1](export-of-a-stopped-node-with-a-failing-card-is-short.md), and says why. While its saves fail, a node also leaves an empty file whose name says how far it has delivered, and `export` and `read` then exit 1.
That covers a card that is full or fails to write data, after a stop or a power cut, as long as the name reaches the card.

**What is left.** A card that takes not even a name, as when it has turned read-only. Its folder is then that of a tablet which was switched off early.
A cure would have each start say that the node runs, and fail the export of any folder that was not stopped cleanly. That would fail for every tablet whose battery has died.
