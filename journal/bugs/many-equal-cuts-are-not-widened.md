# With no signal strength, a site with many equal cuts keeps poor links
- State: fixed
- Kind: promise
- Case: K33
- Found by: review
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with `long/many-equal-cuts.yaml`

It is the one site of 62 that [K29's fix](K29.md) leaves short. Sixteen nodes stand apart, with no signal strength, and are offered all that they can take. They get 83% of the 1,002 packets/s that better links give.

Before the last step of that fix, three tablets each had links of 808 to 820, and no other cut was over 924. So nearly every link is needed, and a swap must leave 5% more than the cut between the ends of both links that it gives up.
Few single swaps do, and the rate of an untried peer is only a guess. The checker's search knows every rate, and takes steps of 0.1%. Smaller steps were not tried, since each swap costs the stream a link for a second.

**Other seeds are worse.** Eight seeds of that site get 69 to 87%. In the worst, one tablet's four links were the cut, at 716. It could have swapped a link of 114 for one that it put at 164, and did not, since no link of its could be spared by the rule above.
Nothing changed from 38 s to 200 s.

**What failed.** Steps of 1% gave 69 to 90%. Letting a swap for a link that is a quarter faster leave the other end 85% of the cut, in the hope that it would fill its free slot, gave 65 to 86%. Neither was kept.
A fix would have to agree on two swaps at once.

**Two more sites.** The [sweep's](../choosing-links.md#later-figures) `corridor` on seed 1019 and `shelter` on seed 1024 get 82% of what better links would carry, flat out. Both have 100 nodes and
lose no frames. The corridor uses 98% of the links that it holds. I have not traced whether the cause is the same.

**Fix.** [Links are priced by the cut that they would leave](../raising-the-weakest-cut.md), and a far end is credited with the swap that it could make next. A second cause was that any chain of fairly fast links
made two tablets "stand together", so a peer at 400 was expected at 108 and never tried. The trial now holds 1,002. With a fluid stream, twelve seeds hold 87% or more, and 94% on average.
