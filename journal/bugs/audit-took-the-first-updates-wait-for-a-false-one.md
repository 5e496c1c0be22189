# The audit took the first update's real wait for a false one
- State: fixed
- Kind: promise
- Case: the audit's `wait-at-the-post`, which failed once on a busy machine
- Found by: review
- Test: that case; `TestThePagesSayThatUpdatesWaitAtAPublisher` in `internal/api/httpapi` covers a publisher's word

**How it showed.** Just after the site's first update had arrived, `post_wait_s` was 1 where the case wanted less.

**Cause.** The site was slow to start, so the first update waited, and its publisher said so. That word counts for up to 3 s, as it should. With tablets that start 4 s late, the case failed 3 runs of 3.

**Fix.** The case lets that word lapse, and the news of it spread, before it makes the same check. It then passed 3 of 3 with the late tablets.

**Cost.** The case takes 8 s longer.
