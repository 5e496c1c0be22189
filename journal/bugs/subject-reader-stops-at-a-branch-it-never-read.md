# A reader of one subject stopped at a branch of which it had printed nothing
- State: fixed
- Kind: wrong
- Case: clients2/subject-reader-stops-at-a-branch-it-never-read
- Found by: a tester (a model)
- Test: `TestACursorFileKeepsNoPlaceThatWasOnlyPassedOver`

[Sending a filtered reader its progress](subject-reader-starts-over-after-a-restart.md) caused it. `--cursor` saved that place over the last printed one, so the next run was refused. I had taken that for a fair cost, but it stops a program that worked.

The file now keeps only what was printed, and the progress lasts as long as the command.

Cost: a new run read again from its last match, which was [a bug too](subject-reader-starts-over-after-a-reboot.md).
