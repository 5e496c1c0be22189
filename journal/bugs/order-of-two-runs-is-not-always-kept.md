# An old report can keep its subject though the order of the two runs could be known
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestAKeeperThatMissedANewerReportCannotReplaceIt` in `internal/protocol/uplink`

Both reports were in the stream, but the state kept the older. A rank is now [a logical clock](../../docs/design/reports.md#order), which mends three cases.

- Eight reporting runs lay between the two on one disk. Each run now ranks above all before it.
- The disk was lost, but the later run had heard news from the post. What it has heard now leads its ranks (`TestWhatARunHasHeardOrdersItAfterALostDisk`).
- A run had seen another's report, and did not write that down. It now saves its clock and the other's name (`TestARankFollowsOneThatItsSenderHasSeen`, `TestASenderRestatesJustWhatItKnowsToBeLater`).

What is left needs a lost disk, and a newer report from a run that had heard no news. A neighbour that is behind proves no order. The sender restates it if it can tell, and otherwise [no system could](report-of-a-forgotten-run-takes-its-subject.md).
Two corners of that are worse than under the list of runs:

- The disk is a copy from the middle of the older report's run, and the sender never comes back to restate. The list named that run, so the argument that no system could tell does not cover this.
- An emptied tablet reports before it has heard anybody, and restarts before it meets the stream. Nothing proves the order. Places used to guess for the report that came last, and the clock guesses for the one that had heard more.

**Why the first corner stays.** Tablets merge pages and packets in any order and must end with one value, so ranks must be a total order. Take three reports: A had heard 900 packets, D had heard 500 on an emptied disk,
and B had heard 100 on an old copy of A's disk. If the later run is the one that has heard more, A must beat D, and D must beat B. Then B cannot beat A. The list of runs was not a total order. No second reader has checked this.
