# A shared channel, a thin way up, and long fades

## The problem

The [link meter](a-filter-for-link-rates.md) assumes that a link has the air to itself. With nine real nodes behind one queue of 10 Mbit/s and 100
packets, 70 to 85% of frames were dropped. The emulated radio could not show it, so it got a shared queue first, which dropped 80%.

Backing off on loss had been tried, and taken out: a radio that loses 20 or 80% of its frames must still be kept full.

## How designs were compared

Simulated sites of 4 to 21 nodes ran for 60 or 80 s, on channels of 2 to 30 Mbit/s with queues of 20 to 1,000, at 80% of the ideal rate and flat out.
*Rate* below is the slowest tablet's, as a fraction of what the channel could carry with no acks and no waste. Each figure is one seed, and rates
move by about 0.05 between seeds. The governor changed meanwhile, and the rows differ a little in their sites, so only the last two compare exactly.

| design | frames dropped, flat out | rate | why it lost |
| --- | --- | --- | --- |
| The meter alone | 74% | 0.81 | |
| [An allowance that is always on](lost/allowance-beside-the-meter.patch), beside the meter, cut when loss comes with delay | 17%, and 47% in a queue of 20 | 0.76 | It slowed private links after each fall in rate. And the meter, misled, hid the delay from it. |
| Two modes; a link is shared once a whole round waits longer than its waits vary | 36% | 0.69 | Only 7 to 23% of rounds were in shared mode. Links that noticed starved, and the rest took the channel. |
| The same, with a test for each frame against the usual step between delays | 10% | 0.78 | A third to a half of the links still never noticed. |
| **The same, and a sure link warns the node's others** | 5% | 0.83 | Chosen. |
| The same, and a bit in the ack warns neighbours too | 5% | 0.85 | Within the noise, for a change to the wire. |

My first wrong guess was that the meter merely read too high. Its log showed a link of 1,000 frames a second read as 24, then 1,190, then 90: it takes
others' frames for its own air time. Giving it the true rate by hand took drops from 24% to 4% and the rate from 0.75 to 0.81. Hence two modes.

The second was that detection had to be sharper. But a queue that is always full gives a steady delay and a steady loss, just as a lossy radio does.
Only the onset tells them apart, and a link that misses it must be told.

## What each rule gains

Seven sites, flat out, with one rule taken out at a time.

| rule taken out | dropped | rate | |
| --- | --- | --- | --- |
| None | 7.0% | 0.79 | |
| The warning between a node's links | 16.3% | 0.68 | Kept |
| Heavy loss is a sign, whatever the radio's usual loss | 10.2% | 0.75 | Kept |
| A wait of 30 ms is bad without any loss | 9.0% | 0.75 | Kept |
| Wasted frames count as lost | 5.6% | 0.75 | Kept; waste is 15% without it, and 11.5% with |
| A faster rise while nothing queues | 4.5% | 0.78 | Kept; at 80% load the rate falls from 0.78 to 0.73 without it |
| Deeper cuts in a very long queue | 6.5% | 0.84 | Deleted |
| A cut for waste even when nothing queues | 5.2% | 0.87 | Deleted |
| No rise while the allowance is unused | 5.2% | 0.84 | Deleted |
| Heavy loss is a hint to a warned link | 4.0% | 0.81 | Deleted |

Cuts must be gentle. Halving took links down to 2 frames a second, where the symbols that they owed held up whole blocks, and rates were 0.5 to 0.7.
A rise by the second, and not by the round, left 22% dropped on the slowest channel. Spacing out acks as well gained nothing.

## A thin way up

Lines of 3 Mbit/s down and 0.1 up were fine in a star or a chain, at 330 updates a second. The fault needs tablets that also hear each other, so that
two links share one way up. There were three causes, of which only the first was in the link.

| step | updates a second on real nodes, with a shaper's bucket of 3, 16 and 32 kB |
| --- | --- |
| Before | 272, 150, 9 |
| Backing off, and no measuring frames while others wait over 150 ms. Padding and useless data had held acks up for 1.3 s. | 103, 98, 110 |
| Each end tells the other its link's goodput, and the post reports no inflow. The governor had bounded the cut by the ways up, at about 20. | 255, 108, 77 |
| The scheduler asks and plans by that goodput too. It had taken the link from the post to carry 8 a second. | 315, 346, 189 |

These are single runs on a busy machine, and include the end of a slow start. The last step also helped the shared channel, where the two directions
of a link get very different allowances: over 14 sites the rate went from 0.84 to 0.95, and the worst lag from 5 s to 2 s.

A large bucket is still a fault. Further runs gave 268 to 316 with 16 kB, and 163 to 245 with 32 kB. The bucket hides the queue while it refills, so an
allowance climbs until acks wait 1 to 2.7 s again. Cutting the allowance of a link that wastes half its frames, queue or no queue, changed nothing
(271 and 318; 164 to 273).

## Long fades

With 10% loss in runs of 30 frames, a site's worst 20 s got 0.77 to 0.89 of its cut. The rate was read well enough. But data stopped half a second into a
fade, and the link then asked for an ack four times a second. The emulated fade is counted in frames, so it then lasted for seconds, and so did a fade of the
acks. A real fade ends by the clock, so there the gain will be smaller.

| after the longest fade yet seen | worst window, six seeds | seeds under 0.85 |
| --- | --- | --- |
| Nothing | 0.77 to 0.89 | 5 |
| Ask at the link's rate for three times as many frames | 0.82 to 0.92 | 1 |
| Send data for twice as long | 0.86 to 0.94 | 0 |
| **Ask so, and send data for as long** | 0.89 to 0.90 | 0 |

The choice kept every promise in 22 of 24 later runs, and the other two got 0.84 and 0.849. Chance alone moves a window's capacity by about 3%.
Counting long fades into the link's loss lowered the p99 by half a second, but broke the rate on 3 seeds of 12 against 1.

## What it costs elsewhere

Nothing that I could measure. On 40 drawn sites of private links, flat out, the median went from 0.957 to 0.961 of the cut. On 40 drawn days, readers were
0.77 s late at the median before and 0.78 s after.

A private path that holds all its frames now and then is misread. With holds of up to 200 ms about twice a second, a full link of 60 counted as shared
nine tenths of the time, and was 92% busy. A link of 400 that carried 30 did too, and its allowance dipped to 23. Holds of up to 40 ms were never misread,
nor were pauses of the nodes themselves. No link was silent for longer than a heartbeat.

One misreading did cost. On real processes a private link that fell from 240 to 40 frames a second made every link of every node back off, and the site then
carried 0.73 of its cut for good. Each frame now took 20 ms longer than the least delay seen, the meter started afresh several times, and that counted as
four signs with no frame lost. The emulated radio never showed it. A round with no loss is now a sign only if all its frames waited 100 ms. On shared channels with
queues of 20, 100 and 500, over 24 seeds, the slowest tablet got 94, 86 and 83 updates a second, against 96, 84 and 84.

The rate that a neighbour states is only its word. At first a neighbour that stated an impossible one, and sent nothing, was asked for every block for
ever. So a node that is wary, or whose request has brought nothing, believes no more than it has measured. Forty drawn days came out the same.

A link that backs off for delay can be starved by TCP, which does not. With up to 20 uploads in the same queue, nodes still got the 200 updates a second
that they were offered. But those uploads never overflowed the queue, so this is weak evidence. No real Wi-Fi has been tried.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures of commit 9aac14f5.*

These are real nodes in network namespaces, with random updates of 1 KB. Each case ran three times for 40 s, on a busy machine: `go test ./test/system/paths -run - -benchtime 1x -bench` with these arguments.
All traffic in the first table goes through one queue, as on one Wi-Fi channel. [Group frames](../docs/design/overhearing.md) cost no more than others here, and only the queue loses any, which is kinder than real Wi-Fi.
Drops and lags are the worst run's. The load is flat out, and the queue holds 100 packets, unless the row says otherwise.

| case | updates/s | frames dropped | behind by | benchmark |
| --- | --- | --- | --- | --- |
| 8 tablets on 10 Mbit/s | 856 to 1,067 | 0.1% | 0.0 s | `Shared` |
| The same, offered 105 updates/s | 105 | 0.0% | 0.0 s | `Shared -offered 105` |
| The same flat out, with a queue of 20 | 1,046 to 1,056 | 3.3% | 0.0 s | `Shared -channel-queue 20` |
| With a queue of 1,000 | 793 to 1,073 | 0.0% | 0.0 s | `Shared -channel-queue 1000` |
| 16 tablets on 20 Mbit/s | 2,108 to 2,141 | 0.2% | 0.0 s | `Shared -channel-rate 20mbit -channel-tablets 16` |
| 4 tablets on 50 Mbit/s | 5,223 to 5,386 | 0.2% | 0.0 s | `Shared -channel-rate 50mbit -channel-tablets 4` |
| 6 tablets on 2 Mbit/s, with a queue of 50 | 194 to 210 | 0.0% | 0.0 s | `Shared -channel-rate 2mbit -channel-queue 50 -channel-tablets 6` |

In the second, each line carries 3 Mbit/s away from the post, and 0.1 towards it.

| case | updates/s | benchmark |
| --- | --- | --- |
| A star; a chain | 331 to 332; 331 | `Uneven/star`, `Uneven/chain` |
| Tablets on one switch | 314 to 332 | `Uneven/hub` |
| The same, where the line lets bursts of 16 kB through | 325 to 361 | `Uneven/hub -shaper 'burst 16kb latency 200ms'` |
| The same, with bursts of 32 kB and a short queue | 319 to 351 | `Uneven/hub -shaper 'burst 32kb latency 50ms'` |
