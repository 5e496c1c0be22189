# A disk that stopped answering was never reported
- State: fixed
- Kind: wrong
- Case: `operator/hung-disk-is-never-reported`
- Found by: an independent tester (a model)
- Test: `TestADiskThatStopsAnsweringIsReportedUntilItAnswers` in `internal/protocol/ledger`

**How it showed.** After 70 s with a frozen disk, a spare was "current" with no `disk_trouble`. A post refused updates, and blamed its tablets.

**Cause.** Only errors that came back counted as trouble.

**Fix.** A disk that has work and finishes none for 10 s is in trouble, until it finishes any. At most a second counts between two looks, so a process that was stopped does not blame its disk.

**Cost.** An idle node takes up to 30 s to notice. A post blames its tablets for the first few seconds. A read that hangs still stops the whole node, which its neighbours then report as gone.
