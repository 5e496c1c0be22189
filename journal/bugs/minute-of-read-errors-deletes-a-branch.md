# A minute of read errors deleted a branch
- State: fixed
- Kind: loss
- Case: `core/minute-of-read-errors-deletes-a-branch`
- Found by: an independent tester (a model)
- Test: `TestABranchOutlastsMinutesOfReadErrors` in `internal/protocol/ledger`

**How it showed.** The last holder had read errors for 70 s as it met the new post. None of 2,000 updates came back.

**Cause.** The move to a branch gave up after 60 tries, and erased what it had not copied.

**Fix.** It gives up only on a bad spot in a file whose other parts read well. For a whole file or disk it waits, and the node runs from memory meanwhile.

**Cost.** A file that never reads again keeps that node from storing until its disk is replaced. Waiting for ever on one bad sector as well was rejected for that reason.
