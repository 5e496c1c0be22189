# A bridge that turned back to the old post for a moment published 92 markers twice
- State: fixed
- Kind: wrong
- Case: `TestEventsFollowThePostToASpare`, once
- Found by: review
- Test: `TestAReplacedPostsRefusalRenamesNothingThatALaterOneHasBegunToAccept` in `internal/api/bridge`

**How it showed.** The old post woke just as the spare opened its term. The bridge turned to the spare, back to the old post, and to the spare again, and 1,000 markers came as 1,092.

**Cause.** From the logs and the code: one survey had the spare's answer from before its term, and the old post's from after it woke. The old post refused a series whose start it lacked. The bridge knew of no later term,
since it learned terms only from surveys, and so gave new names to offers that the spare had taken.

**Fix.** An acceptance teaches the bridge its term too. A post can lack a series' start only if another has accepted that.

**Cost.** None.
