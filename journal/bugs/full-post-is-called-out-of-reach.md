# A post with no link to spare was said to be out of reach
- State: fixed
- Kind: promise
- Case: `runbook/full-post-is-called-out-of-reach`
- Found by: an independent tester (a model)
- Test: `TestANodeThatIsAnsweredAndGetsNoLinkSaysSo` in `internal/host/udp`

**How it showed.** Two of five tablets behind NATs heard the post every second, and said that no node was in reach.

**Cause.** No links was taken to mean nobody heard.

**Fix.** After 15 s of hearing peers with no link, the node says so, and what to do.

Those tablets still get nothing. They can reach only the post, whose four links are each some other node's only way in.
