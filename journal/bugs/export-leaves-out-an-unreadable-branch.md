# An export leaves out an unreadable branch, and exits 0
- State: open
- Kind: wrong
- Case: `disks/export-leaves-out-an-unreadable-branch`
- Found by: an independent tester (a model)
- Test: `test/open/disks/export-leaves-out-an-unreadable-branch.py`

**How it shows.** With EIO on the last holder's stranded-*.seg, `export` and `read` exited 0 with no word, and the stick brought back 0 of 500 accepted updates. In one run with 640 packets of a branch overwritten by noise, `export` exited 0 too. The third release has the EIO case too.

**Cause.** stick/source.go `damage` and replica_survey.go `Survey` count only the history's lost packets, and never ask a branch's log for `Unreadable`.

**Left to try.** Count the lost packets of each branch's log as lacking.

**Meanwhile.** Export a second holder too.
