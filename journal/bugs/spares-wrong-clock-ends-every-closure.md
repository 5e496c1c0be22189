# A spare with a wrong date ended every expiring subject while it stood in
- State: fixed
- Kind: wrong
- Case: `core1/spares-wrong-clock-ends-every-closure` and `record1/spares-clock-empties-the-state`
- Found by: two independent testers (models)
- Test: `TestAStandInGoesOnFromThePostsTime` in `internal/protocol/ledger`

**How it showed.** A spare was a day ahead, and stood in for a restart of the post. A closure of six hours left every node's state for good.

**Cause.** Subjects expire by the times of packets, and a stand-in gave them its own.

**Fix.** A spare notes the time of each packet that it gets live. If its own clock is over a minute from that, it goes on from the post's time by its monotonic clock while it stands in. A packet from its backlog shows nothing, since it may be hours old.

**Cost.** A stand-in with a right clock keeps to a post's wrong one. A spare that an operator promotes uses its own clock, and so does one that has had no live packet since it started.
