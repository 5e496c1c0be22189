# A post that lacks the log accepts nothing until it has fetched it, and the checker excuses that
- State: open
- Kind: hang
- Case: K38
- Found by: review
- Test: `TestOneCauseExcusesOneBranch`, `TestASpareIsExcusedOnlyForALongBacklogAndOnlyWhileItsLinkNeeds` and `TestAWindowOfFewUpdatesIsSparedOnlyOne` in `internal/lab/check`, and there `TestATheftExcusesNoBranchAtALaterRestart` and `TestABranchNeedsAForcedStepAndAnOccasionForIt`, and `test/open/links/branch-waits-for-a-refilling-post.py`

**How it showed.** After one promotion, the checker let every later term use a number again. So a plain restart of the post, an hour later, could have forked the stream unnoticed.

**Fix.** Two terms of one post now need a cause between them.

**A wrong turn.** The first version had no exception, and failed seeds 910012 and 910090. In both a promoted spare had recovered a thief's updates, and rightly voided its own term
when word of the revocation came. So a cause now lasts until every node must have heard of it, and a revocation is a cause. That one rule holds for different posts too.

**A second wrong turn.** Seed 910287 was given an exception for a second takeover, which any two promotions set off. Its real fault was that a term was dated by its first answer to a first offer,
4 s after it began. It is now dated by when it was first seen, and the exception is gone (`TestTwoPromotionsDoNotExcuseALaterBranchOfOnePost`).

**Other checks that review found loosened.**

| What passed | Now caught by |
| --- | --- |
| A notice that moves a reader of the latest forward | `TestPlantedBugs`, with a notice that skips updates |
| A large update that takes longer than the cut needs for it | `TestALargeUpdateIsAllowedOnlyItsOwnTimeAtTheCut` |
| A campaign that exits 0 on a broken seed | `TestPlantedBugs`, which runs each caught seed again |
| A post that waits at every restart, because its log was once cut | `TestAShortenedLogExcusesNoRestartAfterThePostHasAcceptedAgain` |
| A backlog that peaks as its reader is frozen | `TestAFreezeDoesNotHideTheBacklogThatCameBeforeIt` |

**A feed's large update** is due only once the cut could have carried it, and its last packet has made its trip. No system can do better: at a light load one photo can be most of a window, and be offered in its last instant.

**Still open.** One allowance that the promises do not list. A post that must fetch over 45 s of log gets the time that 85% of its links need, since it cannot tell a retry from a new update without the log.
A spare that lacks the log never takes over by itself, so this takes a `promote`, or a wiped post with no spare. To end it, the post would have to accept new updates while it fetches.

The wait can also break `eventual`, which has no such allowance. In campaign seed 288230376159812712, a post that lacks nearly all the log is promoted behind a link of 53 packets/s. It has the log at 146 s, and the other tablets get their last updates only then.

**Cost.** None to the product.
