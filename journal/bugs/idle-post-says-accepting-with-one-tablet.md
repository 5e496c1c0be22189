# An idle post counted witnesses that had gone
- State: fixed
- Kind: wrong
- Case: `record/idle-post-says-accepting-with-one-tablet`
- Found by: an independent tester (a model)
- Test: `TestAnIdlePostNoticesThatAWitnessBehindARelayHasGone` in `internal/protocol/ledger`

**How it showed.** 70 s after all tablets but one had stopped, the post said `accepting`, so no alert fired.

**Cause.** A receipt that came through a relay was never forgotten, and nothing renewed it.

**Fix.** Witnesses echo the post's beat each second, and an echo counts for 5 s. [What was heard lapses](../what-was-heard-lapses.md) has the design.

**Wrong turns.** Beats that were sent at once took an idle link from 4 to 5.3 frames a second, which a test refused. They now ride on heartbeats, and hurry only when echoes are late.

**Cost.** Two small messages a second on each of the post's links, and a signature a second at each witness behind a relay.
