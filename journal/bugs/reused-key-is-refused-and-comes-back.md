# An update was refused as a reuse of its key, and then came back with a branch
- State: fixed
- Kind: wrong
- Case: trial 7760220
- Found by: the campaign
- Test: `TestAReusedKeyIsNotRefusedWhileAKnownBranchMayHoldTheUpdate` in `internal/protocol/ledger`, and the kept trial 7760220

**How it showed.** 73 updates were delivered twice, the first as numbers 729 and 1402.

**Cause.** One key was used on both sides of a split, for different updates. The spare had taken counters 364 to 447 and not yet answered them, when it learnt that its term was void. It opened another on the old post's history,
where those counters had the other content. So it refused the retry, and told the publisher to send the rest under a new name. A second later it recovered the same updates from its own shelf, under the old name.
[An earlier fix](refused-retry-is-delivered.md) had covered the refusals that can be retried, and not the final ones.

**Fix.** Every refusal that sends an update to another name goes through one function. It waits while a known branch is coming back, so the retry finds its update. If that branch is out of reach for 10 s, the verdict is `unknown`.

**Not taken.** `unknown` whenever any tablet is silent after a promotion. A large site always has one, so a key that is reused by mistake would never be refused again.
A post that has heard nothing of a branch cannot tell this from that mistake. The Go client reports `unknown` there, since it knows of its earlier attempt.

**A wrong guess.** The trial has a thief, cut files and small quotas, and I looked first at the index of repeats. It was right throughout: the two copies have different publishers.
