# After a lost disk, a retry under a caller's own key counts as the newest if nothing is left of its first try
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), by reading
- Test: `test/open/remains/retry-that-the-log-cannot-date-stands-as-new.py`. The parts that are fixed have `TestARetryThatNeverSeesItsFirstTryIsNoNewer`, `TestAFirstTryInAHoleStillDatesItsRetry`, `TestARetryUndoesNoSOSThatNamesIt`, `TestANewPostKnowsThatAnyReportHasNamedARetry`, `TestAReportIsAsOldAsAnythingInTheLogProves`, `TestDatesAndOldTriesCountOnAnySideOfASplit`

**How it showed.** It took a lost disk, and a retry of a report that a newer one on its subject had followed. The retry had the rank of the run that retried. It stood as the newest if the stream left its branch before the tablet had the first try, or if an earlier release had saved it.

**Mended** by [stamped reports](../one-stamp.md), wherever the first try still exists: in a log, a hole, a branch or a neighbour's pool. On 1572fdda the first test ends at the retry.
Under a key that holds a stamp the first try is not needed. The converter gives an earlier release's accepted report the rank that the log has (`TestAnEarlierReleasesRetryGoesAgainWithTheRankOfItsFirstTry`).

**Proof,** for the rest. In run 1 a cut-off tablet queues "safe" under the caller's key, and loses its disk. It then sends "sinking", and the caller retries "safe". In run 2 "safe" is sent only that last time, and is the truth.
The node gets the same requests from the empty disk on, and nothing from before it exists. Run 2 must end at "safe", so run 1 does. The product cannot notice, and only the caller could have told it.

**Its edge, which is mended.** If both are urgent and were queued on one disk, and only "sinking" reached a neighbour, that try names "safe" as the one before it. A second reader (a model) found that the post had this evidence, and let "safe" end the SOS.
It now logs such a retry with a stamp just below that of the report which names it, whichever comes first (`offers/dates.go`). `TestARetryUndoesNoSOSThatNamesIt` fails without that in each of three orders.
With the rule, the model broke no check in 12,000 runs. Without it, 1 of 6,000 ends at such a retry.

That evidence first lived in the gate's memory, so a later post missed most of it. It is now [in the log](../a-value-from-its-tries.md#dates), and so is an earlier release's first try that comes after its stamped retry.

**Who is spared.** The node draws the key for a request that has none, and the map and `cot-out` draw theirs. They also never retry a report that a later one on its subject has followed.

**A second reader upholds this** proof where nothing names the first try, which is all that is left.
Another (a model) found that a hole could hide a date. The retry is then marked `may_repeat`, and is dated once the hole is filled (`TestADateInAHoleStillDatesItsRetry`).

**Open again.** The order cannot be known, but the post can notice the doubt: such a try has no stamp in its key, and does not say that it is the first. [It now marks an end of a call](own-key-retry-of-safe-ends-a-later-sos.md) for that, in a replaced disk's first hour.

**Mended further.** Until that disk's node restarts, it also marks such a try, however late, if the last report on its subject was surely new. So an old "safe" ends no SOS from a screen or from `send` with no key (`TestWhatMayBeALostCardsRetryIsInDoubtOverASurelyNewReportHoweverLate`).
The cost is that a program which never says `new=true` cannot end such an SOS there at its first try.

**What is left.** There is no mark if the later value was itself under an own key, which the script shows, nor after a restart, or from a restored disk.
