# At a post that lacks history, an emptied tablet's retry can hold its subject, marked `unjudged`
- State: no fix possible
- Kind: wrong
- Case: none
- Found by: the campaign, at seed 7400084
- Test: `TestARetryBesideAHoleEndsNoSOS`, `TestReportsThatMayBeOldRetriesEndNoSOSAndSaySo`, `TestAnEndThatMayBeAnOldRetryCancelsNoAlarmAndIsToldOf`, and `TestTrialsThatOnceBrokeAPromise` with `7400084.yaml` and `8100223.yaml`

Tablet 3 loses its disk, and is made the post. The tablets in reach have shed the start of the log, so it has a hole. Its crew sends position 11, and then retries position 1 under a key with no stamp.
The first try is number 59, in the hole. The retry becomes number 2487, marked `may_repeat` and `unjudged`, and holds the subject in each exact state until position 12 comes. 3778b28b breaks the same seed.

**Proof.** Take the two runs of [a report in doubt](report-in-doubt-can-come-twice.md). In run 1 the report is a retry whose first try is in the hole. In run 2 it is new, and the crew's latest, and the hole is never mended.
All that the post can reach is the same in both. Run 2 must give it the subject, so run 1 does too. A key that the node drew holds the stamp, and tells the two apart.

**A second reader upholds this** (a model): the proof, the screens and the changed check. An earlier reader found that the screens showed the old position with no sign, and feared that a retried "safe" could end a later SOS. A test showed that it did.

**No false answer.** A value that a hole may prove older than its stamp is marked in every table, until a post with a whole log has settled it (`crossesHole` in `ledger/table/next.go`).
On a screen such a word neither ends, hides nor moves an alert (`picture/doubt.go`). The map and ATAK say that it may be an old report, and plain `tidecast state` has `"unjudged":true`.
Once the state drops the mark, an all-clear counts. If the post gives the SOS again instead, the all-clear goes.

| Which words a screen doubts | Outcome |
| --- | --- |
| All that the stream calls `unjudged` | Not built. A post whose state is partial marks every report so, and no crew could end an SOS. It also misses a retry at a post that has pages, which gives a verdict. |
| **Those that the stream calls `may_repeat`, or the state `unjudged`, unless another copy has no such mark** | Chosen. The state's mark passes to a subject's later values, so it alone would doubt a crew's next, sure "safe". |

**Cost.** A reader cannot see that a key holds a stamp. So the map's own "safe" is doubted too, if the post marks it `may_repeat`. The SOS then stands until the hole is filled, the crew ends it again, or the dispatcher does.

**The checker** allows the value only if the state marks it, the simulator saw that the post's disk had no earlier try, and no post has since had a whole log for 15 s (`isHiddenAt` in `check/tries.go`).
[A wider rule](../lost/excuse-a-marked-retry-beside-a-hole.patch) was rejected, since it trusted the product's marks in any run that sheds.
