# Among 6,000 tablets a dead one is not shown as Silent for minutes, and a group can be told "cut off" when the post has died
- State: open
- Kind: wrong
- Case: N101
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestTheOnlyCrewLeftIsNotCutOff` in `internal/host/overview` (skips while it shows); `TestAnOldReportDoesNotPassForCurrent` and `TestCrewsThatOnlyADeadPostHadJoinedAreCutOff` guard the rest

Among 6,000 tablets a dead one is not shown as Silent for 65 to 145 s; and a group that touched the post by one link is told "cut off", and so to move, when the post has died.

At 89f110f the evidence was in journal/the-age-of-news.md; watching.md.

**An old report.** A tablet whose report is over a minute old is now "Not heard lately", with no lag. Where reports are under 30 s apart the limit is two minutes, since news of a death overtakes them there.
A first rule, a minute with no report arriving, marked six working tablets on an idle line of 101. Silent comes no sooner than it did. The cost is that working tablets on the largest sites show the new state for part of each period.

**Cut off.** The argument was that a group which touched a dead post by one link, and hears no other caller, really is cut off from the other crews. A second reader (a model) finds that it holds only while the post's other neighbours live and call.
It fails when they die with the post, as in one vehicle or one blackout. The whole of what is left is then told that it is cut off, and there is no crew to move towards.

That group sees just what it would if its one link had broken, so it cannot know. The pages, the map, ATAK's chat and `tidecast status` now say that the post may have stopped.

**What is left.** `post_contact` still says `cut off` in both cases, and so do the log, the alert and the app's one line. Only a group with no links at all can be sure of it.
