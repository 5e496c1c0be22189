# One fast link with a long round trip held the site to a trickle
- State: fixed
- Kind: promise
- Case: `outside/satellite-link-holds-the-site-to-a-trickle`
- Found by: a tester (a model)
- Test: `TestALinkTooFastAndFarToMeasureCarriesItsLoad`, `TestATabletOnALongFastLineHoldsNobodyBack`

**How it showed.** One tablet lay behind a clean, fast line with a round trip of 1.5 s. Every tablet got 10 updates a second of 150.

**Cause.** Two bounds took no account of the round trip.

1. A link whose rate was not yet measured could have 26 frames on their way, which is what a radio surely holds. A train's frames cross such a line within one tick of the clock, so the meter never became sure.
2. On links as fast as a LAN, the post's first window held half a second of the stream, or more only if the post's own links were far. With the first bound mended, the site ran in stops and starts at about 170 a second.

**Fix.** An unmeasured link also has twice what it has been seen to carry in its quickest round trip. The window follows the least time that the worst tablet's answers take while offers wait. The simulated site gets all of its load with a p99 of 0.9 s, where the first change alone left up to 3.8 s.

I first deleted the bound of 26, since another bounds the flight too. A shaper with a queue of two frames then dropped 45 in a test that allows none.

**What it cost.** Nothing that was measured. The flight doubles in each round trip, so at 4.8 s it takes about 30 s to carry 150 a second. Such a link's rate may still be shown as unmeasured.
