# Tablets kept the last wait of a post that had stopped
- State: fixed
- Kind: wrong
- Case: `record/post-wait-outlives-the-post`
- Found by: an independent tester (a model)
- Test: `TestAWaitAtThePostEndsWithThePost` in `internal/host/overview`

**How it showed.** 40 s after the post had stopped, a tablet still said `post_wait_s` 8.5.

**Cause.** The pace lapsed after 3 s without a new stamp, and the wait did not.

**Fix.** It lapses with the pace. `stale_s` then says what is wrong.

**Cost.** None that was measured.
