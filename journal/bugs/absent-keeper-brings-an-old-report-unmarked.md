# A neighbour that missed a newer report brings the old one unmarked
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestAKeeperThatMissedANewerReportCannotReplaceIt` in `internal/protocol/uplink`, which skips while this shows

A neighbour keeps an urgent report, and is out of reach when its sender [marks it as outdated](old-urgent-report-retakes-its-subject.md). The report's branch is then withheld or lost.
If that neighbour's copy is the first to reach the post, it is published as new, and takes the subject from a recovered newer report.

Not built: the post could order two reports on one subject by a number that the sender signs. That must be in the state's fold, since the newer one may be recovered later, and must outlast an emptied disk.
