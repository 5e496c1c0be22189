# An old all-clear outlives a later SOS
- State: fixed
- Kind: wrong
- Case: `disks/old-all-clear-outlives-a-later-sos`, part of N89
- Found by: a tester (a model), on real processes
- Test: `TestTheSendersClockOrdersTwoReportsThatNothingElseDoes` in `internal/lab/sim`

A tablet said "safe", lost its disk, left an SOS with a neighbour that had long been away, and died. The SOS had heard less of the stream, so it had the lower rank, and the state kept "safe".

[No message can order those two](order-of-two-runs-is-not-always-kept.md), but both have a time from one tablet's clock. A rank now says whether a post had yet dated its run.
An undated report takes the subject from another run's that was sent earlier, unless some report is proved to follow it. That costs 4 bytes in such a label.

It rests on the clock. If that is set back past the older report when the disk is lost, the older one keeps the subject until the tablet hears of both. That can now also happen to an undated older report that ranks alone had put first.
To go by the clock for every pair would have spread that risk to all reports, and changed the state of old logs.
