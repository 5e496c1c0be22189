# A slow export misses a branch that is recovered meanwhile
- State: open
- Kind: wrong
- Case: `disks/slow-export-misses-a-recovered-branch`
- Found by: an independent tester (a model)
- Test: `test/open/disks/slow-export-misses-a-recovered-branch.py`

**How it shows.** A running tablet held 500 accepted updates as a branch, which the post recovered while an export of the tablet was paused, as a slow stick would hold it; the stick had none of them, and `export` and `read` exited 0. The third release has it too.

**Cause.** stick/source.go. The view is fixed at the first mark, and `View.Blocks` reads the branches last, when their files are gone. `damage` compares only with the manifest's `Branches`, which is empty for a node.

**Left to try.** Set `manifest.Branches` from the view in `OpenNode`, and fail, or export again, if the stick lacks any of it.

**Meanwhile.** Export again once `stranded_branches` is 0.
