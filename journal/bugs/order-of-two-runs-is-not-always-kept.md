# An old report can keep its subject though the order of the two runs could be known
- State: open
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestAReportFromEightRunsAgoLosesWithoutItsSendersHelp` in `internal/protocol/uplink`, which skips while the second case shows

Both reports are in the stream, but the state keeps the older. [The argument that no system could order two runs](report-of-a-forgotten-run-takes-its-subject.md) does not cover these cases. The first and last need a lost disk.

- If both runs had heard the post, what they had heard might order them. We do not use that: a run can hear an old stream from a neighbour that is behind.
- With eight reporting runs between the two on one disk, the repair needs the sender to come back. Only a rank that named every run would do without it.
- A run that has seen another's report knows that to be earlier, but does not write this down for the runs after it.
