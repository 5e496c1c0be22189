# The manual gave two meanings each to three fields
- State: fixed
- Kind: promise
- Case: X14
- Found by: review
- Test: `TestNobodyIsCurrentBesideAPostThatHasNoQuorum` in `internal/host/overview`

**How it showed.** Pages disagreed on `stale_s`, an update's `time` and `disk_hours`.

**Cause.** Each was described in two places.

**Fix.** `stale_s` is against what the post had accepted, which the code now keeps beside a replaced post too. `time` is when the post had all of the update and sent it. `disk_hours` is absent on every tablet but a spare. The last two are only words.

**Cost.** None that was measured.
