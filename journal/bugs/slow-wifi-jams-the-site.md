# Nine nodes on a channel of 1 Mbit/s got half of their share, over 10 s late
- State: fixed
- Kind: hang
- Case: `mesh/slow-wifi-jams-the-site`
- Found by: an independent tester (a model)
- Test: `TestASlowChannelKeepsRateAndDelay` in `internal/lab/sim`, and `TestProbesBackOffBehindALongQueue` in `internal/host/udp`

**How it showed.** At first the site stood still. Once hellos and size probes backed off, the slowest tablet got 2 to 6 updates a second of 11, and was 13 to 21 s behind.

**Cause.** Every rule assumed at least 40 packets a second. At 10, a block takes 6 s and a tablet with several suppliers reads it only when it is whole. The governor's window was a block and more.
Frames without data took a third of the air, and 25% of data was wasted. Each link that was swapped, or that stopped counting as shared, measured itself with padding and jammed the channel again.

**Fix.** A node finds out that its channel is full, and a slow stream is then a [trickle](../../docs/design/frames.md#when-links-share-a-channel). On real processes the slowest tablet gets 10 or 11 a second, at most 3.4 s behind.

Four simulated sites of 5 to 16 nodes, under six seeds each, with one rule taken out at a time:

| rule taken out | runs of 24 that keep every promise |
| --- | --- |
| None | 24 |
| One feeder for each tablet | 0 |
| The post's own rule for a trickle | 0 |
| Spacing frames without data | 0 |
| The post believes its neighbours that the channel is full | 15 |
| A link's part of the channel is kept from the chooser | 20 |
| A link counts as shared if its peer has a feeder | 21 |

Three small rules were measured later, on 32 runs of 9 and 16 nodes. Holding the post back while it starts with round trips of 0.75 s took 28 to 31. Having new links start as shared, and a tablet with a feeder wait longer before it asks, took 25 to 26, which is within chance.

**What failed.**
- Cutting allowances by 40% at a long wait gained nothing. Their floor of 2 frames a second, times 36 link ends, is most of the channel.
- A feeder alone cut waste to 5%, but the delay stayed at 10 to 25 s. The usual governor with a smaller window swung, and got 0.4 to 0.7.
- A gentler rise of the allowance starved a link for 20 s once it had fallen, and gained nothing beside the rest.
- Leaving the trickle at 56 a second made sites near that rate change over and over.
- At first any long wait of an idle link meant a full channel. A path that got 60 ms longer then stayed shared for 75 s. The wait must now vary.
- Swapping links because the post holds back failed about half of the runs.

**Cost.** In a trickle an update is accepted up to about a second later. For 40 s after a channel was last full, a burst on a slow stream rises by about a tenth each second until it passes 100 a second, and poor links are not swapped.
[A lossy channel](lossy-channel-misses-its-rate.md) can still miss its rate.
