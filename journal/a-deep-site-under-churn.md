# A deep site under churn

**This is not in the product,** though [some of its parts now are](a-far-end-that-comes-and-goes.md). It is kept as [a patch](lost/a-deep-site-under-churn.patch), apart from concluding a search from its highest peak. It halved the rate on slow shared channels, and failed four long tests of the simulator:
`TestLossyAndDeepChannelsKeepEveryPromise`, `TestACrowdOfAHundredGetsWhatCopiesCouldCarry`, `TestASpeakerStopsWhileNobodyHearsIt` and `TestABlockOnAFullPathDoesNotHoldUpItsReader`.
The cause is untraced. Putting back the old condition of the restraint changed none of them. What follows describes the patch.

## The problem

[Riding out dips](riding-out-dips.md) kept valleys of up to 2,000 tablets within 5 s through a bad hour. With 6,000 on 40 km, the tablets that never left were 16.8 s stale at the 95th percentile.
Nearly all of that was updates waiting at the post. Every figure here is from a single simulated run.

## What the links allow

I expected the cut under churn to be below the load. It is not. The max-flow over the links held, to seven tablets along the valley, mostly averaged 1,100 to 1,300 packets/s, and about 950 in the blackout. The load is 600, with a storm of 850.

Depth matters more than numbers. A thin valley of 500 tablets on 20 km has 55 hops, and costs a twentieth as much to run. On it a fluid model gives 2.6 s, without the time of the way. A post with no governor, fixed at 900 a second, gives 5.4 s.
I took that for what a governor could reach.

## Causes

| what the trace showed | cause | change |
| --- | --- | --- |
| Under churn the post counted 340 to 2,650 tablets of 6,000. | A lost link adds to every depth beyond it, hop by hop. At that front a node is no nearer than the one beyond, so it drops that one's values. There was always a front somewhere. | The worst values follow a *height*, which takes a second to rise with the depth. |
| What the cut carried read 70, 698, 625, 654, 216 and 72 in six seconds. | It was the growth of the least rank, which leaps whenever another tablet is the worst. | Each tablet measures its own gain, and the post takes that of the largest standing backlog. The separate measure for trips over 3 s went with it. |
| The rate that had lasted sank to 410 under a load of 600. | It followed the post's own pauses. | It falls under load only while a backlog stands, and rises in 3 s. |
| The post stopped while the worst standing backlog was under a second. | The way took most of the room. | The room is as many seconds as the site has been changing, up to what can be cleared in time. |
| One returning tablet held the post to 18 a second for 5 s. | Its backlog was just short by the first of its four links to bring anything. Of 1,500 whose intakes are rising, one is always at that line. | For 6 s after a change, one with peers to spare asks for no less than a full set of links would bring. |
| A new post accepted 450, 268, 1, 143 and 299 in its first five seconds. | It had the room of a lone change. | It has ten seconds' room, and the takeover counts as a change. |
| The first update was accepted in the tenth second. | The first poll went on while answers kept coming. | It ends 3 s after the 256th. The first acceptance is now in the sixth second. |

On a site that keeps changing, links also plan for the rate that the post may admit, since a tablet makes up for a dip no faster than the plan.

## Results

I measured these changes together, and not each alone. The runs after them are of the prototype, before the mends below and before links were traded.

| | before | after |
| --- | --- | --- |
| 6,000 on 40 km, seed 1: p95, worst | 16.8 s, 19.2 s over 240 s | 5.5 s, 7.5 s over the first 176 s |
| The thin valley, 175 s: p95, worst | 9.6 s, 11.0 s | 5.3 s, 6.0 s |
| 1,500 on 10 km, seed 2, 170 s | | 3.2 s, 4.3 s |
| 80 small sites, flat out: median and worst share | 0.962, 0.848 | 0.960, 0.881 |
| The same, if a search also ends from its highest peak (kept) | | 0.960, 0.886, and none breaks a promise |
| 80 uneven days, late: median, mean, p90 | 1.11, 1.76, 3.0 s | 1.03, 1.90, 3.0 s |
| 20 leaps from idle: mean share, and how many break a promise | 0.827, 11 | 0.849, 9 |

A run of 176 s is too short to judge `rate` and `delay`. The takeover stopped the stream for 3.3 s in every valley.

## Two kept trials that the new timing broke

- A current tablet behind a link of 40 turned its link to history. It left the window and asked for no ceiling, so the post raced at 430. It now asks at once, as a swamped one does.
- Two new links of 40 brought 58 a second for their first ten seconds, so 39 s of them looked like a long backlog. A backlog is now short if it is so at 40 a link, unless that is over 1.5 times the intake.

## What failed

- **The one-second average of intake as the gain.** It was already in the pulse, but slowed each step of a search, so that short storms were still planned for too much in the fifth. Two averages of 0.3 s do not.
- **A publisher's window of 64 MiB.** Links of 20,000 with 300 ms went from 0.29 to 0.42 of their cut, and p99 from 5.3 to 6.9 s. Readers there lack 3 s more than their ranks do, so the window is not the only limit.

## What is left

- Ceilings are now what holds the post back. In the large valley, tablets back from the blackout held it to 320 for 7 s, which the full set of links above is meant to cure. From 168 s some tablet held it to 380, and I did not trace that.
- Under churn the far end's news can be 7 s old, where it is 3 s on a still site.
- The governor has one measure of the cut where it had two, but about as many rules. Those for trips over 6 s all remain.

With the patch, the valley of 6,000 on a new seed was 5.3 s stale at the 95th percentile and 8.1 s at worst, in one run. Without it, seed 1 was 16.8 and 19.2 s.

## A second reading

The patch is still out, and its parts have not been measured alone. These points come from reading it.

- **The shorter first poll should stay out.** That wait guards against [a folder copied before the first term](a-posts-first-start.md). With the patch, 256 fresh tablets end it while others are still linking, and an earlier ballot cannot flood over a link that is not yet made. That could make a branch with a newer copy in reach.
- **The harm on shared channels has three untested suspects.** A tablet's gain counts fetched history. Among equal backlogs the lowest gain wins, which reads low in a crowd. And a crowd chooses its way to the post by depth, while the receiver goes by height.

These are single traced runs without the patch.

| site | result | what the trace shows |
| --- | --- | --- |
| The thin valley, 175 s | p95 6.1 s, worst 7.8 s | That is near the patch's 5.3 s, so one run of it is a poor stand-in for 6,000. Under churn the post still counts as few as 24 tablets of 500. |
| A valley of 200 with three cells of 30, seed 7703 | Median 28.2 s, worst 44.8 s | Each speaker tells its own share of the air as all that can reach it. Three in one cell told 309 to 337 packets/s, and the post kept to 335 or less for half a minute with no backlog. Later the site carried 870 to 900. No mend was tried. |
| The levee of 300 hops | Share 0.929; p99 7.3 s, with a floor of 4.3 s | The plan stays at 314 while about 298 pass, and a second of backlog stands. |
| Links of 20,000 with 300 ms | Under 150 packets/s at 18 s | The search then grows by 30% in each trip of 3.7 s, and from 54 s the publisher's offers run out. |
