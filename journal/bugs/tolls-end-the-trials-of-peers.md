# With no signal strength, tolls end the trials of peers before the good ones are found
- State: fixed
- Kind: promise
- Case: kept trial `post-never-tries-its-neighbour`, with other timing
- Found by: that trial, when one more disk write moved its timing
- Test: `TestAPairWithNoSignalFindsTheNearestOfAFarCrew` in `internal/protocol/peers`

**How it showed.** The post and one tablet stand 1.2 km from a crew of twelve. Their links to it carried 574, where the best give 715, and the site got 79% of that.

**Cause.** The post had tried seven of the twelve, and not the nearest three. Each trial raised its toll, by then to 14%. No one swap can gain that much across a cut of six links.

**Fix.** A first trial adds no toll. Each peer has only one, so they are no tug of war. That run then gets 97%.

These are in the fluid rig, flat out and with no signal. Each cell has the mean share of the cut found from 60 to 85 s, and the runs under 0.88.

| | That site, 40 seeds | Crews of 14, 40 seeds | Crews of 60, 12 seeds |
| --- | --- | --- | --- |
| Before | 0.949, 3 | 0.941, 8 | 0.882, 4 |
| **No toll for a trial** | 0.976, 1 | 0.962, 4 | 0.922, 3 |
| Expecting a quarter more of an untried peer | 0.956, 3 | 0.952, 6 | |
| Both | 0.957, 1 | 0.964, 1 | 0.893, 4 |
| Trials for a gain of 2%, even once settled | 0.949, 3 | 0.942, 8 | |

**Cost.** Trials go on for longer. On crews of 60, links change 1.2 times a node and minute in that time, from 0.25.

**What stays.** Other layouts of 14 still [miss the cut found](poor-links-miss-the-found-cut.md) with real packets: that trial's seeds 7 and 14 get 84% and 79%, from 85% and 84%.

The kept trial `many-equal-cuts` also depends on timing: 6 of 40 fluid runs hold under 0.88. In a real run that got 84%, one tablet's own links were the cut. Its best peer could spare no link, and the next would have gained 8.5%, where a settled node wants 10%.
Asking only 2% of such a tablet raised the links from 865 to 952. But its late swaps then left the worst 20 s at 80%, so that was not taken.
