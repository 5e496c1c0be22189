# On a busy disk, a box spends the start of its run on making its records
- State: fixed
- Kind: promise
- Case: its test, which once accepted no update in its 7 s
- Found by: review
- Test: `TestEveryEventOnRealProcesses`

A box starts its clock and makes its records, and only then starts its events and its publisher. It synced some two dozen tables in turn, which took 7 to 10 s while other programs were writing gigabytes.

The tables are now written side by side. With `strace` adding 0.3 s to each sync of a record, three runs of the test's scenario accepted nothing before, and 338 to 349 updates of 350 after. The test shows the fault only on such a disk.

Making the records before the clock starts would save the four waits that are left. I did not, since `run.json` holds the time of the start, and a box that finds records takes itself to have run before.
