# Flat out, a long corridor can miss its rate
- State: open
- Kind: promise
- Case: seed 501
- Found by: a run on a new seed
- Test: `test/open/links/long-corridor-misses-its-rate.py`

**How it shows.** Of 600 tablets on a corridor of 24 km, the worst gets 81 to 82% of what good links would carry on two seeds of six. The other four keep every promise.

**What is mended.** It got 58 to 79% on every seed, and often broke `admission` and `delay` too. Swaps stalled short of good links, and then fed themselves. [Huddles](../huddles.md) now hold 0.96 or more of the cut found,
and the links mostly stand still from 45 s. `TestALongCorridorBeatsTheCheckersLinksAndThenRests` shows that. Late beats no longer make a tablet give up the post, and the post no longer searches again as it climbs.

**What is left** is in the use of those links, on seeds whose cut is near 1,090. Dozens of other cuts are then under a tenth wider.

- On seed 2 the post's first search overruns the cut at about 30 s, and ends at 0.73 of it. It then climbs by under 1% a second, and is still at 0.81 when the promises fall due. [A quicker climb](../lost/a-quicker-climb-on-a-deep-site.patch) gave 0.846, and was not tried on other deep sites.
- On seed 501 the post admits 0.89 of the cut throughout. From 72 s a part of the corridor stands still for one or two seconds now and then, with no link changing, and one such stall ends a window of 20 s. That was not traced. A block that lacks its last mixtures is the likely cause.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out the choice of links.
