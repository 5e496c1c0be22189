# A box that rejoined gave old counters to new bytes
- State: fixed
- Kind: wrong
- Case: `lab/rejoined-box-publishes-other-bytes`
- Found by: an independent tester (a model)
- Test: `TestWhatADeadBoxSentIsInItsRecordsAndIsSentAgainAsItWas` in `internal/lab/cluster`

**How it showed.** The post's box was killed just after a `max` burst, rejoined, and `prefix` was called broken.

**Cause.** It replayed the pile only as far as the last accepted update. The burst was then over, so the open counters took the next entry's bytes.

**Fix.** It replays every recorded update at its recorded time, and offers the open ones again. That is all of them, since [each is saved before it is sent](dead-posts-box-is-blamed-for-prefix.md).
