# A slow export misses a branch that is recovered meanwhile
- State: fixed
- Kind: wrong
- Case: `disks/slow-export-misses-a-recovered-branch`
- Found by: an independent tester (a model)
- Test: `TestAnExportHasABranchThatIsRecoveredWhileItRuns` in `internal/node`

**How it shows.** A running tablet held 500 accepted updates as a branch, which the post recovered while an export of the tablet was paused, as a slow stick would hold it; the stick had none of them, and `export` and `read` exited 0. The third release has it too.

**Cause.** stick/source.go. The view is fixed at the first mark, and `View.Blocks` reads the branches last, when their files are gone. `damage` compares only with the manifest's `Branches`, which is empty for a node.

**Fix.** The branches are [listed as the export begins](export-leaves-out-an-unreadable-branch.md). If a running node does not give them all, the export looks at it afresh and runs once more. A node that has let go
of a branch has its updates in the stream.

**Cost.** That export reads the log twice.
