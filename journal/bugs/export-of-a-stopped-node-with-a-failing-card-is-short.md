# A node whose card took no writes stopped as if it had saved everything
- State: fixed
- Kind: wrong
- Case: `remains/export-of-a-stopped-node-with-a-failing-card-is-short`
- Found by: a tester (a model)
- Test: `TestAStopSaysThatTheDiskLacksWhatWasDelivered` in `internal/node`

**How it showed.** A tablet delivered 200 updates from memory while its card failed. After a clean stop the node, `export` and `read` all exited 0, with 100 updates of 300.

**Cause.** Only a running node can tell the tools what its disk lacks, and the stop threw away the errors of its last saves.

**Fix.** Such a stop says that the folder may lack delivered updates, and exits 1. `Close` returns the same error.

**What it cost.** A stop on a full disk now counts as a failure. After a power cut nothing can say so, and the export is that of any tablet that was switched off early.
