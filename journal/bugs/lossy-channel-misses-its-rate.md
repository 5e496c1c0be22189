# A slow shared channel that also loses frames gives 65 to 80% of its share
- State: open
- Kind: promise
- Case: `links/lossy-channel-misses-its-rate`
- Found by: review
- Test: `test/open/links/lossy-channel-misses-its-rate.py`

Nine simulated nodes share 1 Mbit/s, and lose a tenth of their frames. The worst 20 s get 0.63 to 0.83 of the cut. The delay is kept, at 3 to 4.6 s. Before [the trickle](slow-wifi-jams-the-site.md) it was 0.38 to 0.50, and 12 to 15 s.

The likely cause is that a round has only six frames, so the radio's own loss often looks like a full queue's, and the allowance falls. Allowing for one standard deviation of chance took the share from about 0.58 to about 0.78. Longer rounds for slow links have not been tried.

With no loss, about one run in ten misses `rate` or `delay` on channels of 2 to 5 Mbit/s, or with 16 nodes. In those that were traced, a link was made in the judged time, or the post let in 50 s of the channel before it knew that it was shared.
