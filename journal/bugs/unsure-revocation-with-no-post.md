# After an unsure revocation, a thief's term stands if no post hears the word first
- State: open
- Kind: security
- Case: none
- Found by: review
- Test: `TestAnUnsureRevocationLeavesATermThatTheSiteFollows` in `internal/protocol/ledger`, which pins it

Take two runs. In both, a tablet goes out of touch, the post is started again and accepts updates among the others, and it is then revoked through that tablet. In one it was stolen before that start, and in the other after.
Every disk and message can be the same in both. In the second the updates must stay in the stream, and [it was a bug](revoking-through-a-stale-tablet-undoes-accepted-updates.md) that they did not. So they stay in the first, as the test shows. The promise that a revoked key publishes nothing collides with the promise that accepted updates stand.

A working post that hears of the revocation first does know better, and [now says so](unsure-revocation-lets-a-thief-take-over.md).

**A second reader upheld this.** The two runs differ only in whose hand restarted the post. Only the operator can know that, and can say so by revoking again at a post that is trusted.

**Opened again.** A third reader (a model) did not uphold all of that. Holds in part: only the operator can tell the runs apart, but the command does not let them say it. Fix: a flag on `site revoke` that makes the revocation sure, with `republish` as the way back.
