# Huddles

Flat out, 600 tablets on a corridor of 24 km kept every promise on no seed. On three seeds their links carried 0.74, 0.81 and 0.95 of what the checker found.
A node at a narrow cut now gathers the links and peers of those within five hops, searches for better links, and has them all changed at once. [The design page](../docs/design/links.md#huddles) has the rules.

## Why swaps stall

A swap leaves two tablets with a link less, and must gain by itself. At a gap in a corridor, the few tablets on each side have to share out their slots anew, and their neighbours must then be joined up again.
The plans that help give up 2 to 15 links. [Trades](trading-links.md) changed two at a time, and needed many turns of 3 s each.

## The designs

The rig is the real `Chooser` with a fluid stream. [A patch](lost/huddles-rig-and-rivals.patch) to 45403919 has it, and the designs that lost:
`DESIGN=two-links RIG=long:501 go test ./internal/protocol/peers -run TestRig -v`. A share is the least cut held from 60 to 80 s, over what the checker's search finds.
These are five corridors of 600 that were not tuned on. Changes are links, in the whole site.

| Design | Cut | Share, mean and worst | Changes in 10 to 40 s, 40 to 60 s and 60 to 80 s |
| --- | --- | --- | --- |
| Swaps, as before | 861 | 0.91, 0.81 | 144, 5, 0 |
| Plans of two links at most | 881 | 0.93, 0.87 | 69, 2, 0 |
| Plans only at a cut that is measured to be full | 600 | 0.55, 0.37 | 18, 7, 16 |
| Plans at every narrow cut, with swaps going on as before | 984 | 0.99, 0.96 | 180, 7, 0.2 |
| **Plans at every narrow cut, which swaps leave alone** | **996** | **1.00, 0.99** | 176, 2, 0 |

A stream shows only its narrowest cut, and takes seconds to climb to the next, so the third design mends one in about ten seconds. It also had swaps held back, and often missed that a cut was full. An earlier form of it, with the swaps and a looser test of that, held 741 to 1,081
on the four seeds that we tuned on, where plans at every narrow cut held 803 to 1,136. It was still changing links at 70 s.

| Other sites, not tuned on | Share with swaps, mean and worst | With huddles | Changes in 60 to 80 s, before and after |
| --- | --- | --- | --- |
| Crews of 300, six seeds, one of which led to a rule below | 0.94, 0.86 | 0.97, 0.92 | 0, 0.3 |
| Even sites of 300, three seeds | 0.99, 0.97 | 0.99, 0.98 | 0, 0 |
| The lossy corridor of 80, which was tuned on | 0.79 | 1.00 | 0, 0 |

## With real packets

These are single runs of the corridor of 600, on builds that differ a little, since one costs nine minutes of a core. The share is the worst tablet's in its worst 20 s.

| Seed | Cut held, of that found, before | After | Share and p99, before | After | Broken now |
| --- | --- | --- | --- | --- | --- |
| 41 | 679 of 917 | 1,030 of 1,030 | 0.68, 5.4 s | 0.91, 3.5 s | |
| 1 | 583 of 720 | 758 of 758 | 0.78, 2.5 s | 0.96, 2.6 s | |
| 7712 | 913 of 958 | 1,026 of 1,062 | 0.71, 5.3 s | 0.852, 3.2 s | |
| 3 | | 1,013 of 1,027 | | 0.87, 3.0 s | |
| 2 | | 1,082 of 1,086 | | **0.81**, 3.6 s | `rate` |
| 501 | | 1,087 of 1,098 | | **0.82**, 4.1 s | `rate` |

[A quicker climb](lost/a-quicker-climb-on-a-deep-site.patch) for the post took seed 2 to 0.846, which still misses, so it was left out. Seed 502 was run only with it, and kept every promise at 0.93.
Crews of 300 on seed 101 went from a recorded 0.65 to 0.82, and [still miss](bugs/poor-links-miss-the-found-cut.md).

Seed 41 was run again at 1adf4db5, with all the rules: it held 1,031 of 1,031 and kept every promise, but at 0.853. So the margin is thin, and turns on where the first search ends.

On the first three seeds the worst tablet gets 30 to 50% more. [What is left](bugs/long-corridor-misses-its-rate.md) is in the use of the links.

## What each rule is for

Each was added for a run that failed without it.

| Rule | Without it |
| --- | --- |
| Where huddles are called, a link is priced by the view as it is | Swaps that counted on a way round out of sight narrowed seed 41 to 790, where huddles had given it about 1,030. |
| After 15 s, only a full cut is widened | One plan of four links at 85 s, for a cut that limited nothing, took the worst 20 s from 0.86 to 0.76 and the p99 to 6 s. |
| After 35 s, no huddle is called | In the rig, a search that had failed for a minute was lucky at last, on two sites of five. This rule came after all the runs above. |
| Only a tablet with slow links goes on swapping for its own | We first excused every tablet whose own links were near the pace. One such swap at 84 s broke three promises. |
| No huddle is called where 64 or more are in reach, or the view lacks half of them | One in a large crew filled up with its own members, and bound the gateway. A cut stayed at 96, where swaps found 191. On even sites, plans went on past 60 s. |
| The 15 s begin when the post first holds back | A load that crept past the cut found the huddles over. |
| Twelve hops out, the stream's stamps count as the post's beat, and a lag must have lasted a second to hint at a cut | Tablets gave up the post about 1,000 times in a run, and swaps fed themselves. That was traced before huddles, and not measured again by itself. |
| On a long trip of 32 hops or more, the post climbs to a wider cut with no new search | On links that had stood for 25 s, its step of 1.3 jammed the site at 72 s: a share of 0.78, and a p99 of 6.3 s. |

## The search

It is simulated annealing over moves of up to two links. A move is weighed against the cuts found so far, and every 400 moves max-flows prove the plan or add the cuts that were missed.
A plan takes about 30 ms of one core on a busy machine. On 42 huddles, 24,000 moves widened the cut by 17.3% and 360,000 by 17.5%, so the members and their guessed rates are the limit, and not the search.

## Wrong guesses

- We expected that good links would be enough. They raise what is due, and the post then has to reach 85% of a larger cut on a site with dozens that are nearly as narrow.
- We expected huddles to mend the gaps between dense crews too. With swaps beside them there, the worst share fell to 0.63.
- We took a longer memory of the lag for harmless on small sites. It moved the timing of two kept trials, which failed, so it holds only far from the post.

## Huddles and returns

Three stories of returning tablets failed when huddles came, so we suspected that they harm returns. We compared 08e53d2f with the same build with huddles switched off, on seeds that were not tuned on.
Stale is the p95, and current is how long those that return take. `tools/returns/sites.py` draws the first four sites, on seeds 811 and 812.

| Site | Stale, with huddles | Without | Current, with huddles | Without |
| --- | --- | --- | --- | --- |
| `shift` of 200 | 0.27 and 0.26 s | 0.26 and 0.26 s | 46 and 46 s | 48 and 45 s |
| `towns` of 160 | 1.3 and 1.6 s | 3.0 and 1.6 s | 32 and 31 s | 33 and 29 s |
| `crossings` of 120 | 0.25 and 0.25 s | 0.25 and 0.25 s | 61 and 57 s | 59 and 56 s |
| `valley` of 300 | not finished | | | |
| Two gates, 70 tablets: median and worst of 8 runs | 8.4 and 17.6 s | 7.5 and 19.6 s | 80 and 89 s | 80 and 89 s |
| Two gates, 28 tablets: median and worst of 24 seeds | 0.4 and 20.6 s | 1.0 and 15.0 s | 69 and 90 s | 64 and 93 s |

The valleys were stopped for lack of time. By 145 s their posts had accepted the same with huddles as without: 81,646 and 81,676 updates. Their staleness is not known.
The sites of 70 have a district of 30 or 56. For the site of 28 and the kept trial below, "with huddles" has the floor of 64 taken out.

**Two of the three stories fail at least as often without huddles.** A huddle in the first seconds changes the draws, and so which seeds fail.

- Behind two gates, the post slows on 4 seeds of 24 with huddles and on 5 without. With 70 tablets it slows in 4 runs of 8 either way. In all four failures on the small site, it slowed before any huddle of the return was called, and every plan was empty. [It slows for the district's backlog](bugs/post-trickles-for-a-district-behind-gates.md).
- The kept trial `1157425104234217587` [breaks `rate` on 4 of 8 other seeds](bugs/returner-among-starved-gains-too-slowly.md) with no huddle. With them it passed on the seven that were run, and on its own seed.
- `starved-returners` has 24 tablets, and so no huddle now. Seeds 27 to 32 are 6.0, 2.9, 3.8, 3.2, 5.0 and 3.0 s stale. It was 2.9 to 4.8 s on 27 seeds of 7912c1fc, and 5.3 to 8.7 s on the first three of these at 45403919. So it is mostly back, but two seeds are over the old range, which was not traced. It was not run with the floor taken out.

Huddles are still called in a camp that does not hear those that return, once the post slows for them. Those that we traced changed no link, but they hold links still for a second or more. That may be why the small site's median is current 5 s later. The runs are too few to tell.

## Small sites are left out

A site of under 64 calls no huddle. The floor was put in to make the gate's test and the kept trial pass, when we took huddles for the cause. It mends neither, and the two bugs above show with it.
It stays because no gain has been measured on small sites, and because taking it out changes the draws of the small kept trials, which have not been run that way.
