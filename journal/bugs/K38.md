# A post that lacked the log accepted nothing until it had fetched it, and the checker excused that
- State: fixed
- Kind: hang
- Case: K38
- Found by: review
- Test: `TestAPostThatLacksOldHistoryTakesWhatIsSurelyNewAndNoRepeat`, `TestARetryIsAcceptedOnlyOnceThePostsOwnDiskHasWhatItFetched`, `TestWhatAWipedPostHasYetToFetchIsNoHoleWhileItsHoldersAreAway` and `TestASpareThatLacksARevokedPostsHistoryLeadsWhileItFetchesThat`; and in `internal/lab/check`, `TestOneCauseExcusesOneBranch`, `TestASpareIsExcusedOnlyForALongBacklogAndOnlyWhileItsLinkNeeds`, `TestAWindowOfFewUpdatesIsSparedOnlyOne`, `TestATheftExcusesNoBranchAtALaterRestart` and `TestABranchNeedsAForcedStepAndAnOccasionForIt`

## The wait

**How it showed.** A wiped or promoted post took nothing, not even an SOS, until it held all that its voters did. In campaign seed 288230376159812712 one was promoted behind a link of 53 packets/s. It had the log at 146 s, which broke `eventual`.

**Cause.** The poll asked for the whole log, though only its end decides the next number.

**Fix.** [The post leads with a gap](../leading-with-a-gap.md). That seed is now a kept trial. On real processes, a wiped post with 8,000 updates behind two links of 60 accepted after 3.5 s, and had the log after 66 s.

**What still waits for the log.** An update under a key that may have been used there, since nothing else can show whether it is a repeat. The checker's allowance stays for such publishers.
So does a spare that bids only to bring a branch back, and a post whose revoked forerunner has no cutoff and relied on a thief, since only the packets say where the sound history ends.

## The checker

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
