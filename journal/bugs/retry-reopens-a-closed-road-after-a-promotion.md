# After a promotion, a retry reopened a closed road with no mark
- State: fixed
- Kind: wrong
- Case: `remains/retry-reopens-a-closed-road-after-a-promotion`
- Found by: a tester (a model)
- Test: `TestWhatMayBeARetryIsMarkedWhileAPromotionLacksATabletsAnswer`

**How it showed.** In a split, running a `publish --key` again made the promoted side's state say "open" after "closed".

**Cause.** The post marked what might be a retry only once it knew of a branch.

**Fix.** It also does so while a promotion has passed over a tablet, until all have answered or are revoked. The state keeps the mark. The road does still open until the sides meet, since the post cannot tell a retry from a new update.

**What it cost.** During that time, each unstamped value under a key is `unjudged`, unless it follows its own publisher's. The post goes on calling for the silent tablets.
