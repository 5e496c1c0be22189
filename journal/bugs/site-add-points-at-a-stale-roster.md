# `site add` pointed to a roster that it no longer wrote
- State: fixed
- Kind: promise
- Case: `operator/site-add-points-at-a-stale-roster`
- Found by: an independent tester (a model)
- Test: `TestNoRosterInTheSitesFolderIsLeftStale` in `internal/host/enrol`

Once the first post was revoked, `site/post/roster.key` stood still, and the command and runbook still said to copy it. The new post forgot the late tablets.

There is now a `roster.key` beside `site.key`, and the command names that. A revoked member's copy is renewed too, for those who follow the old runbook. Cost: one more file.
