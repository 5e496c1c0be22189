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

## Small sites are left out

Huddles broke two tests of returns on small sites, so a site of under 64 calls none. We had measured no gain there. Both tests run as they did before, and the ways in which they failed are not mended.

- In the kept trial `1157425104234217587`, one huddle at 6 s changed the draws, and the returning tablet gained 47% of its flow. No huddle was held after it returned. It kept losing links, and was twice down to one. So that trial passes by its timing.
- In `TestAGateKeepsTheLinksThatItsStreamNeeds`, no huddle changed a link. But the camp behind the gates, which does not hear those that return, held four during the return, and the post slowed. We did not find whether that came of the links held still, or of the draws. It may happen on a large site too.
