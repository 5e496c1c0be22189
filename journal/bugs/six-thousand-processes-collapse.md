# 6,000 real processes carry 88% of their load, since the post still slows for tablets on starved machines
- State: open
- Kind: promise
- Case: N34
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestASliceOfTabletsThatKeepFreezingHoldsNobodyBack`, `TestANewPostGoesOnForTabletsThatAreShortOfProcessorTime` and `TestANewPostGoesOnForAReturningTabletWhereTheLoadFits` in `internal/lab/sim` guard the parts that are mended

[The first run of this size](../six-thousand-real-processes.md) fell to 2% of its cut after a takeover, most likely because links took stalls for a shared channel. That [is mended](../late-radios.md), and
`TestStallsAreNotTakenForASharedChannelOnAQuietLink` in `internal/protocol/link` guards it.

[The second run](../where-the-time-goes.md) did not collapse, but broke `admission`, `rate` and `delay`. Two machines of 90 got under half of their processor time. Whenever their tablets fell behind, the post nearly stopped.

[Freezing a slice of a simulated site](../stalled-links.md) for 60% of the time shows the same. Its links took quotas for a rate that they could send only 40% of the time, which is mended.
With spells of a fifth of a second or less, the post now accepts all the load. With half a second, it still stops and starts, and accepted 93% on one seed of three.

[The third run](../where-the-time-goes-when-machines-fail.md) had that fix, worse machines and a harder hour, and carried 46%.

[The fourth](../where-the-time-goes-when-machines-fail.md#the-same-hour-again) had the same hour and more cores. It carried everything until the post died, 82% in all, and then broke `rate` and `delay`. Repeating it takes about 1,000 cores, and `tools/phases/valley-6000-machines-lost.json` is its scenario.

Small simulated sites showed the same stop, and [that was mended](../returns-and-a-new-post.md).

[The fifth](../where-the-time-goes-at-the-fifth-run.md), of ab9c3f18, had that fix, accepted 53% and broke `rate` and `delay`. For 69 s the new post admitted about 20 updates a second, for 24 tablets on a machine that had 61% of its time stolen.
The fix had two holes, so [the rule has been turned round](../evidence-to-slow-the-post.md).

Since then, 54 real processes in six boxes have lived through such an hour with one box stopped for 70% of the time. All the load was accepted. That box's nine tablets were up to 45 s stale and the others 4.8 s.
`rate` and `delay` were broken for those nine alone, and the post's status named each.

[The sixth](../where-the-time-goes-at-the-sixth-run.md) had the new rule, and better machines. It accepted 88.5%, was 42.5 s stale on healthy machines, and broke `admission`, `rate` and `delay`. The post nearly stopped for 25 s in all, for starved tablets with few links.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out processor time.
