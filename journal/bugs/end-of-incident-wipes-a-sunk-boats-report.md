# The end of an incident wiped the only copy of a sunk boat's report
- State: fixed
- Kind: loss
- Case: `releases/end-of-incident-wipes-a-sunk-boats-report`
- Found by: a tester (a model)
- Test: `TestAKeeperCountsWhatWaitsForEachNeighbour`

**How it showed.** A neighbour out of the post's reach had saved it. Every check in the runbook passed, and its last step wipes each tablet.

**Cause.** `outbox` showed only the node's own reports.

**Fix.** It counts those that wait for each other tablet, and the runbook sends for silent tablets too. The post cannot know of such a report, so `export` still exits 0.

**What it cost.** Nothing.
