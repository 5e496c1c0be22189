# A recognised retry is sent again after a split, over a later SOS
- State: fixed
- Kind: wrong
- Case: none
- Found by: an independent tester (a model), on real nodes
- Test: `TestARetryIsLeftToTheRescueOfItsFirstTry` in `internal/protocol/uplink`

**How it showed.** On the losing side of a split, a boat sent "safe" and "sinking", lost its disk, and retried "safe", which got its first number. When the sides met, all 7 states had "safe". 89f110f has it too.

**Cause.** A node sends its accepted reports again when the stream leaves their branch. The retry went too, with the new run's rank, and came before the rescue of the first try. A neighbour did the same with its copy.

**Fix.** A node notes in the file's name that its own log has the first try. It then leaves the report to the rescue of its branch, as if there had been no retry. A neighbour does likewise. A revoked post's branch has no rescue, so there the report is sent again.

| Option, weighed and not built | Why not |
| --- | --- |
| Send it with no subject, or the lowest rank | It still displaces the first try. If that was the last word on its subject, an older value wins. |
| Send it with the first try's rank | A stolen post could choose the rank that the tablet signs. |
| Never send a retry again | If the node lacks the first try and the branch is lost for good, an accepted report is lost. |

**Cost.** Such a report has only the copies in the logs, like any update, and its fate keeps its number on the branch that lost. A neighbour reads an urgent report from its log once, when it sees that accepted.

It [remains](retry-that-the-log-cannot-date-stands-as-new.md) where the node's log lacks the first try.
