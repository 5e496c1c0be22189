# After a lull or a slow minute, the post let a storm in at a trickle
- State: fixed
- Kind: promise
- Case: its test
- Found by: a developer (a model), in a run of 6,000 real processes
- Test: `TestAStormAfterALongLullGoesInAsFastAsAfterAShortOne`

**How it showed.** After a minute at 20 a second, a post admitted one update a second for 11 s. On a simulated ladder with a round trip of 4.5 s, 1,200 updates went in during a storm's first 15 s, against 5,150 after a shorter lull.

**Cause.** From 57 s after a change, a tablet may lack only what it has been seen to gain, or what the site's narrowest link carries in a few seconds. A lull shows no gain, and any large site has a slow link that nothing needs.

**Fix.** The floor is now the widest path: the post finds, in the tablets' reports, the highest rate at which one path leads to every current tablet (`watch/widest.go`). No cut can be under that. The ladder accepts 21,000 to 23,900 of 31,400 updates, from 13,900 to 15,600, which is what it does with no lull.

**What it cost.** The post walks the reported links five times, every 3 s. That ladder still misses `rate`, as it does with no lull, since the search climbs slowly on so long a trip.
