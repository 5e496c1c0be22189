# Quiet crowds

## The problem

A hundred tablets on a channel of 863 full frames a second could each get 8.6 by copies. Behind a queue of 100 they got none.

My first guess was that heartbeats alone filled the air. They do not: 400 link ends at four short frames a second take about 15%, and behind a queue of 1,000 the same site got 0.96 of its share.
A trace showed the real cause. All links measured themselves at once, so the queue was full before any had seen it empty. A full queue gives a steady wait and a steady loss, as a lossy radio does.
After 20 s only 24 link ends of 328 counted as shared. The rest answered 80% loss with repeats and probes: 38,000 frames a second were offered.

## The rule

A link cannot tell, but its node can: the radio says which peers are on one network. Among four or more, a node is *crowded* once two of its links lose over half of their frames, take
longer than their own frames explain, or lead to nodes that have just become crowded. It then spends 8% of its share of the channel on frames without data.

| Choice | Why |
| --- | --- |
| The share is what the node takes in while the channel is full | It needs no meter, which is useless there. An overheard packet counts for one over the crowd's size. |
| Until then it is 6 Mbit/s over the crowd's size | A light load shows nothing, and that is Wi-Fi's basic rate. |
| The worst values go up one link only | The post goes by the stalest copy, so a second way only adds age. Half of the links can then rest four times as long. |
| A link's frames grow as the root of the tablets beyond it | That makes the way to the post shortest for the air: by arithmetic 1.5 s over five hops, against 2.7 s with equal gaps. |
| Each frame says how long the link may rest | Silence, staleness and path probes allow for just that, so nothing changes on other links. |
| A light load never ends the state | Otherwise links would measure again, and jam the channel, every 40 s. |

Two designs lost on paper. Taking every large network for a crowd would slow switched Ethernet. Taking any round trip over 150 ms for a jam, which the first version did, would catch private links of 40 a second.

At first one neighbour's word was enough. On 17 nodes with private links of 40, one node's mistake then spread to all within a second, and they got 47 a second in place of 184. Hence two signs.
That passed the test's one seed, but a sweep still showed the mistake in 24 runs of 32. The sign was a long round trip, which includes the wait behind the peer's own frames. With only the wait on the way out, it was none of 24.
At first the state also ended after 40 s of full load with no long waits. With a queue for each station, idle links hardly wait, so 16 tablets left it and got 0.50 in their worst 20 s. It now ends only where a link's own rate could be the limit.

## Measured

Simulated, flat out, from 60 to 120 s. *Rate* is the slowest tablet's over its share, *worst* the same for its worst 20 s, and *short* the air of frames without data. Before is four seeds, and after two.

| tablets, queue | rate | worst | short | p99 |
| --- | --- | --- | --- | --- |
| 100, 100 | 0.15 to 1.02 | 0 to 0.88 | 22% to 8% | none to 3.6 s |
| 100, 1,000 | 0.96 to 1.02 | 0.86 to 0.96 | 12% to 8% | 3.0 to 2.9 s |
| 100, 100 for each station | 0.91 to 0.99 | 0.84 to 0.93 | 18% to 10.5% | 3.1 to 3.5 s |
| 48, 100 | 0.92 to 1.05 | 0.78 to 0.93 | 10% to 6% | 6.5 to 3.1 s |
| 16, 1,000 | 1.09 to 1.13 | 1.01 to 1.09 | 6% to 4% | 2.7 to 1.8 s |

A hundred real nodes on 10 Mbit/s got 8.6 a second in one run, from none, with a p99 of 2.5 s. Control took 7.5% of the air, greetings 0.9% and path probes 0.1%, from 3 to 6%.

## What is left

- A link on the way to the post sends at least once a second, or a spare would take the post for dead. So 200 tablets on that channel spend 12%, and are 5 to 7 s late.
- The figures count frames without data. Pulses and marks also ride beside data.
- A short frame's cost is assumed, and not measured.
- A post that is far from a crowd lets in about 750 packets before it knows of it. By copies alone, 59 tablets need 50 s for those.
- When eight of 48 tablets die, some others get nothing for 3 to 4 s. That was 4 to 6 s until a stale feeder was passed over. Telling a new depth at once gained nothing.
