# A tablet stays unattached if several others must move to make room
- State: fixed
- Kind: promise
- Case: K33
- Found by: review
- Test: `TestLeavesMoveAlongARoadSoThatALoneTabletGetsASlot` and `TestALongRowMovesUpWithinAMinuteAndThenRests` in `internal/protocol/peers`; `internal/lab/campaign/testdata/long/long-row-moves-up.yaml`

**How it showed.** Take a road of hubs, each full with two leaves. One leaf of each also hears the next hub, and only the last hub has room. A tablet that heard only the first hub got no update at all, from five hubs on.

**Cause.** A full node asked its branches to find another way only for an island. A branch that found only another full node got no further.

**First fix.** A full node now does the same for a branch that is looking. Two nodes could keep each other at that, so it ends after 300 scans. Of 80 drawn trees of 6 to 11 hubs with one free slot, 12 were still looking or moving after 150 s.
Now one makes a last swap then. All of 200 are attached within the minute. Passing the request only away from the post cured the road in one direction, and none of the 12.

**What that left.** The request takes about 5 s a hub to go out, and the moves 2 s a hub to come back. On a road of 12 hubs the tablet is attached after 84 s, and misses its minute. No rule can be quick on every site:
finding a tree in which no node has over four links is NP-hard.

**A fix that was undone.** A node passed the request on after two scans, and not five. The road of 12 hubs then took 50 to 58 s, and one of 20 about 90 s in place of 150. But of 120 runs on roads of 5 to 20 hubs,
two were still swapping links after eight minutes, and in one a tablet was still unattached. With three scans, two took over five minutes. With five, all settled. Most likely the five scans are what makes a request die out once its cause has gone.
To be both quick and safe, a request would have to name the tablet that it is for.

**Fix.** A request counts its steps, and a node keeps one up only for a request that has come fewer. So it dies with its cause, and can be passed on at once. The limit of 300 scans went.
Roads of up to 15 hubs are attached within the minute. The moves still follow each other, at about 3 s a hub in all, so a longer road takes longer.
