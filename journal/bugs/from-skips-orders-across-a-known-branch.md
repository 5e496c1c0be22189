# subscribe --from crossed a known branch in silence
- State: fixed
- Kind: wrong
- Case: `remains/from-skips-orders-across-a-known-branch`
- Found by: a tester (a model)
- Test: `TestFromSaysThatABranchUsedItsNumbersToo` in `cmd/tidecast`

**How it showed.** A reader that had had 15 updates on the losing side went on with `--from 16`. It never got five orders, and exited 0.

**Cause.** `from` names a place in the node's present history, and was never judged as a reader's own number is.

**Fix.** The command first asks the node to judge the number before, and says from where to read again.

**What it cost.** One more request. It still prints what was asked for, since that is also how people look at old updates. `from=N` over HTTP is unchanged, and a program resumes with `after`.
