# Nine nodes on a channel of 1 Mbit/s get half of their share, over 10 s late
- State: open
- Kind: hang
- Case: `mesh/slow-wifi-jams-the-site`
- Found by: an independent tester (a model)
- Test: `test/open/links/slow-channel-is-late.py`, and for the part that is mended `TestProbesBackOffBehindALongQueue` in `internal/host/udp`

The site stood still. Hellos and size probes now back off, and frames without data are spaced by the queue. The slowest tablet gets 4 to 6 a second of 11, and is 13 s behind, where 5 s is due.

The simulator shows the same with `channel: {pps: 86, queue: 1000}` and `byte_share: 0.966`. Three causes are left.
- At 8 packets a second a block takes 8 s, and a tablet fed by several links reads it only when it is whole. Feeding each tablet by one link on so slow a channel would end that, and the 30% of data that is wasted.
- The first measuring trains of 36 link ends take several seconds of the channel, and links are dropped meanwhile.
- The queue swings between 0 and 1.7 s, since a round of six frames takes seconds. Cutting the allowance by 40% at a long wait, with a slower rise, gained nothing
  (6.5 to 9.6 against 4.7 to 9.4), and slowed a wrongly shared link's recovery. It was undone.
