# A trickle took half a minute to fill an empty channel
- State: fixed
- Kind: promise
- Case: campaign seed 2305843009308704274
- Found by: review
- Test: `TestATrickleRisesQuicklyOnlyWhileNothingWaits`

**How it showed.** A post in a crowd began to accept at 58 s, and took 30 s to go from 5 packets a second to its cut of 80. No tablet lacked more than five packets for most of that time. It was one cause of [a wider bug](poor-cell-recovers-slowly.md).

**Cause.** A trickle rose by a tenth in a second, whether it was near the channel's rate or far under it.

**Fix.** While no link has a queue and tablets lack under 0.1 s of the stream, it rises up to five times as fast. It is never faster than two trips allow, so a large crowd whose news is old is as before. Five seeds of six keep every promise, where two did.

**What it cost.** Nothing that is sure. Twelve seeds of [another crowd](new-link-slows-a-trickling-crowd.md) all passed before this and three other changes, and one now gets just under 85%.
