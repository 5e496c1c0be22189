# After a failover, a reused key was answered `unknown` for good
- State: fixed
- Kind: hang
- Case: seed 43009542
- Found by: the campaign
- Test: `TestAReusedKeyIsRefusedOnceABranchHasBroughtItsFirstUse` in `internal/protocol/ledger`, and the kept trial 43009542

**How it showed.** A publisher began under a key at the old post, and went on at a promoted spare. Then it started that key afresh with other updates. The spare answered the first with `unknown` until the run ended, 90 s later,
though all 793 accepted updates had reached everyone.

**Cause.** The spare's log had the key's later counters first, so its index noted that the publisher had gone on without the earlier ones. An offer of one of those is `unreadable` until the branch brings it.
The branch did, with other content. But a recovered update with other content ranks below `unreadable`, since it alone does not stop an offer. So the post went on saying that it could not compare the two.
That answer also told a publisher to skip an update which had never been published.

**Fix.** Where the publisher has gone on, and the log has a recovered update with that counter and other content, the offer is refused as a reuse of the key. The post still answers `unknown` if it has a hole that it has never read, since the same update may lie there.

**A wrong guess.** The dead disk looked like a cause, because the trial passes without it. The Go test needs no fault of a disk.

**Cost.** None in speed. If two branches each used the key, a retry from the one that has not come back is refused too, as it already was where the stream itself had the other content.
