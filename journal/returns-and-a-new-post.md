# Returns and a new post

## The problem

In [the fourth run of 6,000 real processes](where-the-time-goes-when-machines-fail.md#the-same-hour-again), a new post accepted 14 to 230 a second for 40 s, under a load of 600 that fitted.
A takeover is a change, so it starts a new minute for each short backlog. That is harmless while the tablet knows that [the load fits](mass-returns.md). Traces of small simulated sites showed four ways in which it did not.

1. **A new term made it forget the load.** It measured afresh while the pile from the pause went in, and read 241 for 195.
2. **The pile of a longer pause** spoilt even a measure that was kept.
3. **A tablet that was short of processor time took that for a narrow crossing.** Both have good links and a low intake. Those that we looked at in the real run gained 200 to 700 a second for most of the stop. This needs no takeover.
4. **It timed the post's head by its own clock.** News comes in lumps, so its first reading could be 621 for 400.

Each mistake lasts. A tablet that holds the post back learns nothing more of the load, and the others then see offers wait, and take the load for flat out.

## The design

- **A fault of the post leaves the measure of the load as it was.** The measure goes by the post's stamps, outlasts a term, and skips a pause and its pile.
- **A tablet whose backlog lies one hop away does not stop the post.** The load fits if it is under 70% of what the current tablets in reach could bring. After two minutes the tablet asks for 93% of its intake, since it may be slow for good.

Both are in `admit/load.go`. They add about 35 lines and no constant, and delete no rule. The wire is unchanged.

## Results

All are single simulated runs. *Stale* is the 95th percentile of the worst tablet that never left.

One tablet returns behind a link of 150, 15 s before the post dies. The load is 55, 68, 78 or 92% of that link, the pause is 3 to 26 s, and the backlog is about 30 or 42 s.

| option | runs of 32 that break a promise |
| --- | --- |
| As it was | 10 |
| Keep the measure through a new term | 6 |
| And skip the pile, but count the pause's first 3 s as no load | 4, all new: it took 92% for a load that fits, or 78% for one and then not |
| And skip the whole pause (kept) | 0 |

Of 20 tablets, four return and then run for 3/8 to 1/2 of the time. They take in about the load of 400, on links of 800.

| stale | with a takeover, five runs | with none |
| --- | --- | --- |
| As it was | 40 to 53 s | 26 s |
| The first rule alone, without stamps | 19 to 50 s | 30 s |
| Both, without stamps | 3.5 to 5.1 s, and then 43 s in a sixth run | 0.3 s |
| Both (kept) | 3.1 to 4.2 s; 3.4 in that sixth, and 3.1 to 3.8 on three new seeds | 0.3 s |

Valleys of 200 through the bad hour, on new seeds. A quarter are off from 20 to 130 s, and the spare takes over at 150 s.

| seed | stale before | after | the last is current in, before | after |
| --- | --- | --- | --- | --- |
| 770411 | 19.2 s, which broke `delay` | 1.1 s | 77 s | **87 s** |
| 770412 | 2.7 s | 1.3 s | 98 s | 87 s |
| 770413 | 1.4 s | 1.4 s | 82 s | **88 s** |

The later build has a few other changes too, one of them to which peers count as current. Frames for each delivery stayed within 0.4%.

## What it costs

- **Returning tablets are current later,** where the post used to stop for them: in 120 s, from 72, at 68% of one link. The starved four gain almost nothing while the load lasts.
- **Behind a crossing that is over 85% full,** the load does not fit, but a slow tablet among current ones cannot tell. Eleven sites of 24 were tried, with crossings 68 to 92% full. Six kept every promise both before and after, and one only after.
  Four broke promises both before and after. In three of those the last tablet was current 5 to 20 s later, and one of them now also breaks `rate`. Only four of the eleven were run again with stamps.

## Wrong guesses

- We thought that the new term was the whole cause. Mending it alone left the starved site 19 to 50 s stale.
- Random pauses did not show the stop, since scans took them for changes, which put off the deadline. A steady beat does show it.
- We first took a misreading just after a return for bad luck. It came again in the new test, and was the fourth cause.

## What is not shown

The real run has not been repeated, and its records hold no pulses. A tablet that returns while a pile is going in still reads the load too high.
