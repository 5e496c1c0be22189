# A post that hung for 45 s passed on real processes
- State: fixed
- Kind: wrong
- Case: `lab/frozen-post-passes-in-cluster`
- Found by: an independent tester (a model)
- Test: `TestEveryRecordedUpdateGetsAnEndAndSilenceIsNoAnswer` in `internal/lab/cluster`

**How it showed.** With the post stopped by SIGSTOP, 200 of 2,350 updates were accepted and `admission` was kept.

**Cause.** The client reports an offer that it gives up as `unknown`, just as a post's own answer. The checker looks only for `unanswered`, which only the simulator wrote.

**Fix.** An offer is recorded as `unanswered` if it ends in doubt after the post has said nothing for 30 s.

**Two ideas that were dropped.** Calling every offer that is open at the end unanswered would blame a healthy post: a window of 2,400 waits a minute behind a cut of 40. Moving the offer's sending time up to the last answer would break the test for a refused update that is delivered, which needs the true time.
