# An export leaves out an unreadable branch, and exits 0
- State: fixed
- Kind: wrong
- Case: `disks/export-leaves-out-an-unreadable-branch`
- Found by: an independent tester (a model)
- Test: `TestAStickSaysThatItLacksABranchWhichItsNodeCouldNotRead` in `internal/host/stick`

**How it shows.** With EIO on the last holder's stranded-*.seg, `export` and `read` exited 0 with no word, and the stick brought back 0 of 500 accepted updates. In one run with 640 packets of a branch overwritten by noise, `export` exited 0 too. The third release has the EIO case too.

**Cause.** stick/source.go `damage` and replica_survey.go `Survey` count only the history's lost packets, and never ask a branch's log for `Unreadable`.

**Fix.** An export lists every packet of the node's branches as it begins, readable or not, and fails if it was not given one. The stick keeps that list for each node, so `read` fails too,
until that node is exported again or another gives those packets. An export also fails if the end of the node's log, beyond its mark, cannot be read.

**Cost.** The manifest is version 3, which older releases refuse. A file that cannot be read at all counts for every place in it, so no other holder may make up for it: use a new folder.
