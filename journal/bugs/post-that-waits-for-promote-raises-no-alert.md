# A post that waited only for promote raised no alert of its own

- State: fixed
- Kind: promise
- Case: `releases/post-that-waits-for-promote-raises-no-alert`
- Found by: a tester (a model)
- Test: `TestAPostThatWaitsOnlyForPromoteSaysSoAndRaisesTheAlert`

**How it showed.** Every tablet had answered a post whose folder was a copy, and `tidecast_awaited_info` was 0.

**Cause.** The metric went by the list of awaited members, which was empty.

**Fix.** It is also 1 in the state `waiting for promote`, and the alert's words allow for an empty list.

**What it cost.** Nothing.
