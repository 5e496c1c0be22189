# A replaced post never logged the end of its warnings
- State: fixed
- Kind: promise
- Case: `record/fenced-post-never-logs-the-end-of-a-warning`
- Found by: an independent tester (a model)
- Test: `TestAReplacedPostLogsTheEndOfItsWarnings` in `.`

**How it showed.** A warning about a copied folder stayed open in the old post's log.

**Cause.** With no overview, the site's topics were not looked at.

**Fix.** No overview counts as an empty one.

**Cost.** None that was measured.
