# A replaced post's refusal renamed offers that the new post had taken
- State: fixed
- Kind: wrong
- Case: `bridges/turn-back-to-old-post-doubles-events`, `clients/upgraded-bridge-fails-at-older-spare`
- Found by: an independent tester (a model)
- Test: `TestAReplacedPostsRefusalRenamesNothing` in `internal/api/bridge`

**How it showed.** 94 of 2,000 markers came twice.

**Cause.** Any two refusals by an accepting post gave a series a new name.

**Fix.** Spools keep the latest post that offers went to. Only that post, a later one, or one that has revoked it, can have a series renamed, and only by objecting to the series itself.

**Wrong turns.** Never turning to a lower term would have stopped a bridge for good at a post that was rebuilt.

**Cost.** Such a lane waits until the later post answers, or a node is promoted.
