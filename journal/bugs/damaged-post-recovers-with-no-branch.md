# A post with a damaged log marked updates as recovered, with no branch
- State: fixed
- Kind: wrong
- Case: `leads/damaged-post-recovers-with-no-branch`, K15
- Found by: an independent tester (a model)
- Test: `TestWhatFollowsDamageInAPostsUnacceptedTailIsNoBranch` in `internal/protocol/ledger`

**How it showed.** With one post and no promotion, 152 of 200 readings had an origin that was never accepted. Trials 8006585 and 81003650 showed the same.

**Cause.** The term opened before the damaged block, and the tail behind it became a branch.

**Fix.** The post saves its mark before it answers, so it knows that nobody was told of that tail, and drops it. Publishers send it again. One flipped bit is now mended before it comes to that. Both trials pass, and are kept.

**Cost.** None.
