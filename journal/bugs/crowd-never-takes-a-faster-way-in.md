# A crowd never takes a faster way in
- State: fixed
- Kind: promise
- Case: radio/crowd-never-takes-a-faster-way-in
- Found by: a tester (a model)
- Test: `TestATabletOnAFullChannelBidsOnlyForAnotherWayIn` and `TestALagThatACrowdHidesMakesNoLinkDear` in `internal/protocol/peers`

**How it showed.** Twelve tablets on a Wi-Fi hung on a link of 40. One came in reach of a current tablet at 400, and in half of the runs they never linked.

**Cause.** There were three. A tablet on a full channel hid its lag from its own chooser, and bid for nobody, even on another network. Mending only that passed 1 run of 5.
A trace on real processes showed the others. The tablet's neighbours hid their lags in their beacons too. When its own signs of a full channel lapsed, it took them all to be well ahead of it, and priced each link as its only supply.
And each of its links had once read the whole channel's 2,000 a second, so giving one up for a slower one was charged 590, which left nothing.

**Fix.** The chooser asks which way a link to a peer would take. On the crowd's channel, lags mean nothing, no link is better than another, and giving one up loses no rate. A current peer on another network is worth a bid while the post holds back.

**Cost.** A crowd whose channel really is the cut may make a link to the outside that adds nothing. A crowd with no group frames [may still not use the new link](crowd-is-fed-by-its-slow-way-in.md).
