# For seconds after a change of post, the live page and `tidecast status` gave a false lag, or pointed to a dead spare
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestNoNodeGivesALagLongerThanAnyTabletHas` and `TestATabletThatIsLetGoIsNotBlamedEvenAtFirst` in `internal/host/overview`; `TestThePostCountsTheTabletsWhoseLagItDoesNotKnow`, `TestARevokedSpareIsToldToEnrolAndNotToMove` and `TestATabletThatWasPutBackFromACopyHasNoVote` in `internal/node`; `TestASpareDoesNotSayThatItHasNoWordFromAPostBesideIt` in `internal/protocol/ledger`; `TestThePageSaysHowItsNodeStandsWithThePost` in `internal/api/httpapi`

Testers (models) saw the last four of these.

| What showed | Cause | Fix |
| --- | --- | --- |
| The worst lag was up to 113 s too long, at the post and at tablets. | It was packets over the pace, and the pace falls as a stream ends. Only the post capped it, and only once that tablet had reported. | No node gives more than the span of the lacking packets' times in its log, or for itself its own staleness. The cap by reports is gone. |
| A new post gave a worst lag of 0 beside a tablet that was 32 s stale. | That tablet had yet to report. | `lag_unknown` counts such tablets, and `tidecast status` says so. |
| A replaced post's page pointed at a dead spare. | Any post's word counts as heard for 5 s, even one from before the change. | The page needs a word from after the change. Once that is 2 s old, it says that the post may have stopped. |
| A node that waited for `promote` showed `takeover: true`. | Readiness was judged only for followers. | It shows false. |
| A spare had "no word from" a post beside it. | It meant no answer that counts. | It says so, and names its neighbours apart. |
| A revoked spare was told to move. | The warning left out spares, and `post_contact` had no word for it. | It is `revoked`, on every screen, and spares get the warning. |
| The banner blamed a tablet for 4 s after a minimum rate had let it go. | One sentence went by the pulse alone. | It leaves out tablets that are beyond a cut under the minimum rate. |

**Cost.** A status may read two packets from the log. `worst_lag_s` can be too low on a tablet once the stream has stopped; the post goes by the reports too. `post_contact` has a fifth value.

**Not reproduced.** The first note of this bug added that the dispatcher's screen counts a dead post as a crew. It gave no steps, and I did not stage it.
