# Proposing relays

A group has coordinates, and wants to know whether 300 a second will reach everybody, and where to put relays if not.

## Which cut

The cut over all pairs in reach is cheap, and flatters: a node holds four links. The plan uses the checker's own search for links, so
that it and the trial are judged alike. A relay is a tablet, and the post slows to the worst one, so relays must get the whole rate too.
The target is the rate over 0.85, which is what the promise guarantees.

## The search

Choosing links afresh for each candidate place was not tried: one choice may visit 30 million links, and a thin site needs hundreds of relays.
Instead the links are kept, and mended after each row of relays. A row is sized on a small graph in which each side of the cut is one node.
Evenly spaced relays also link to the next but one, so a row at 730 m carries 353 where single links would need 450 m.

That is greedy, so a second pass drops relays, and replaces two by one between them. At 300 a second:

| Site | Greedy | After the second pass |
| --- | --- | --- |
| 60 places in 5 villages | 7 | 7 |
| 800 in 25 villages | 49 | 49 |
| 800 scattered over 28 km | 48 | 41 |
| 800 scattered over 45 km | 572 | 509 |

Nothing here proves a count to be the least. Rows run straight between two places, so three villages never share a junction.

## What went wrong

The first version was tried only at 300, where it took under 4 s. At 600 and 1,000, four of six cases found nothing
in 37 to 41 s. The guess was too few places for relays. A trace showed the search putting relay after relay on one spot: the cut was
held down by the links, where every slot is needed and no single swap is safe.

| Change | Villages, 60 at 1,000 | Scattered, 60 at 1,000 | Scattered, 800 at 600 |
| --- | --- | --- | --- |
| Single swaps | No plan in 37 s | None in 41 s | None in 41 s |
| Also exchange two links at once | 31 relays in 3 s | None in 12 s | None in 12 s, but still gaining |
| Also choose afresh when a relay would land on another | Not run again | 43 in 8 s | 201 in 17 s |

The exchange is kept out of the checker, whose verdicts it would move. A cut of 1,529 from four links of 400, and rings of two-link radios, still get no plan.
Work is counted in links visited and not in seconds, so one file always gives one plan.

## Names in the report

The checker's sentences say "node 7" and "at 64 s" in some thirty places. One pass over the finished sentences puts names in and keeps the phrases for
the page to link. It runs before any user's name is in the text, so a tablet named "node 4" stays itself.

## What confirms a plan

- The planner simulates the site for 85 s: 12 times for up to 50 nodes, and fewer times for more. The plan is confirmed if each time every promise is kept and the worst tablet gets 98% of the rate. If not, it plans again for a cut that is a quarter wider, up to twice. The figures for a lost tablet are worked out from the cut, and are not simulated.
- The planner gives up at 1,000 relays, or after a fixed amount of work. A sample may be gzipped, and may hold up to 256 MiB.
