# An old report can keep its subject though the order of the two runs could be known
- State: open
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestARunOnACopyOfADiskFollowsTheRunThatItWasCopiedIn` in `internal/protocol/uplink` (skips while it shows)

Both reports were in the stream, but the state kept the older. A rank is now [a logical clock](../../docs/design/reports.md#order), which mends three cases.

- Eight reporting runs lay between the two on one disk. Each run now ranks above all before it (`TestAKeeperThatMissedANewerReportCannotReplaceIt`).
- The disk was lost, but the later run had heard news from the post. What it has heard now leads its ranks (`TestWhatARunHasHeardOrdersItAfterALostDisk`).
- A run had seen another's report, and did not write that down. It now saves its clock and the other's name (`TestARankFollowsOneThatItsSenderHasSeen`, `TestASenderRestatesJustWhatItKnowsToBeLater`).

What is left needs a lost disk, and a newer report from a run that had heard no news. A neighbour that is behind proves no order. The sender restates it if it can tell, and otherwise [no system could](report-of-a-forgotten-run-takes-its-subject.md).
Two corners of that are worse than under the list of runs:

- The disk is a copy from the middle of the older report's run, and the sender never comes back to restate. The list named that run, so the argument that no system could tell does not cover this.
- An emptied tablet reports before it has heard anybody, and restarts before it meets the stream. Nothing proves the order. Places used to guess for the report that came last, and the clock guesses for the one that had heard more.

**Why the first corner stays.** Tablets merge pages and packets in any order and must end with one value, so ranks must be a total order. Take three reports: A had heard 900 packets, D had heard 500 on an emptied disk,
and B had heard 100 on an old copy of A's disk. If the later run is the one that has heard more, A must beat D, and D must beat B. Then B cannot beat A. The list of runs was not a total order.

**A second reader's verdict: the first corner is open.** The cycle is real, but it binds only a state that keeps one report for each subject. Tablets need a merge that gives one result in any order, and a total order is just one such merge.
Another keeps each report that no other is proved to follow, and shows the one of those that has heard most. B names A's run, so B removes A. A still beats D, and D still beats B.
The price is several values for a subject after a lost disk, in the table and its pages. It is not built.

The second corner is a limit. Let D run first, then A on an emptied disk, and then restore D's disk. Every disk and message is as if A had run first, and the right answer is the opposite.
