# `publish` gave up at once on a post that was restarting
- State: fixed
- Kind: promise
- Case: `programs/publish-gives-up-at-once-on-a-restarting-post`
- Found by: a tester (a model)
- Test: `TestPublishWaitsForAPostThatIsRestarting`

**How it showed.** It exited 1 after 0.3 s of a restart of 3 s, where the manual says a minute.

**Cause.** It first checked the address, so that a wrong one would not cost a minute.

**Fix.** It says at once that no node answers, and keeps trying.

**What it cost.** A script with a wrong address fails after a minute, or its `--patience`.
