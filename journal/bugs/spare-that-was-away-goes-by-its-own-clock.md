# A spare that had been out of reach stood in by its own wrong clock
- State: fixed
- Kind: wrong
- Case: `record5/spare-that-was-away-goes-by-its-own-clock`
- Found by: an independent tester (a model)
- Test: `TestALateBriefingSetsNoStandInsTimeBack` and `TestASpareThatWasAwayGoesOnFromThePostsTime` in `internal/protocol/ledger`

**How it showed.** A spare was 80 s ahead, and away for 90 s. It stood in 80 s ahead, and a value of 75 s was gone after 21.

**Cause.** A packet that might have been made at any time in its absence replaced an exact reading.

**Fix.** [The post's signed briefing tells the time](../what-a-starting-post-needs.md#the-posts-time). One that was long on its way replaces a surer one only if the two disagree.

**Cost.** None.
