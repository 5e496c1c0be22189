# Long-running commands ended at a node that had yet to find its role, or when nobody read their log
- State: fixed
- Kind: crash
- Case: `reports/restored-post-ends-a-patient-publisher`
- Found by: an independent tester (a model)
- Test: `TestAPublisherWaitsOnlyForANodeThatMayBecomeThePost` in `internal/api/client`, and `TestACommandGoesOnWhenNobodyReadsItsLog` in `cmd/tidecast`

**How it showed.** A promoted post restarted on an empty disk, and called itself a spare until it heard a tablet. `publish --follow --patience 0` exited.
A command whose standard error was a broken pipe died at its next remark, and one with a full pipe stood still.

**Cause.** A refusal that was about the node was taken as final, like one about the update. Remarks were written straight to the descriptor.

**Fix.** The client waits wherever the role may come to one of its nodes. Remarks go through a bounded queue, on a copy of the descriptor.

**Cost.** A log that stops being read holds the command up once, for a second. A patient publisher that is pointed at a spare by mistake waits, and says why.
