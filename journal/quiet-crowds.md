# Quiet crowds

## The problem

A hundred tablets on a channel of 863 full frames a second could each get 8.6 by copies. Behind a queue of 100 they got none.

My first guess was that heartbeats alone filled the air. They do not: 400 link ends at four short frames a second take about 15%, and behind a queue of 1,000 the same site got 0.96 of its share.
A trace showed the real cause. All links measured themselves at once, so the queue was full before any had seen it empty. A full queue gives a steady wait and a steady loss, as a lossy radio does.
After 20 s only 24 link ends of 328 counted as shared. The rest answered 80% loss with repeats and probes: 38,000 frames a second were offered.

## The rule

A link cannot tell, but its node can: the radio says which peers are on one network. Among twelve or more, a node is *crowded* once most of its links lose over half of their frames, or take
longer than their own frames explain. It tells its neighbours, so a newcomer never measures. It then spends 8% of its share of the channel on frames without data.

| Choice | Why |
| --- | --- |
| The share is what the node takes in while the channel is full | It needs no meter, which is useless there. An overheard packet counts for one over the crowd's size. |
| Until then it is 6 Mbit/s over the crowd's size | A light load shows nothing, and that is Wi-Fi's basic rate. |
| The worst values go up one link only | The post goes by the stalest copy, so a second way only adds age. Half of the links can then rest four times as long. |
| A link's frames grow as the root of the tablets beyond it | That makes the way to the post shortest for the air: by arithmetic 1.5 s over five hops, against 2.7 s with equal gaps. |
| Each frame says how long the link may rest | Silence, staleness and path probes allow for just that, so nothing changes on other links. |
| A light load never ends the state | Otherwise links would measure again, and jam the channel, every 40 s. |

Two designs lost on paper. Taking every large network for a crowd would slow switched Ethernet. Taking any round trip over 150 ms for a jam, which the first version did, would catch private links of 40 a second.

## Measured

Simulated, flat out, from 60 to 120 s. *Rate* is the slowest tablet's over its share, *worst* the same for its worst 20 s, and *short* the air of frames without data. Before is four seeds, and after two.

| tablets, queue | rate | worst | short | p99 |
| --- | --- | --- | --- | --- |
| 100, 100 | 0.15 to 1.02 | 0 to 0.88 | 22% to 8% | none to 3.6 s |
| 100, 1,000 | 0.96 to 1.02 | 0.86 to 0.96 | 12% to 8% | 3.0 to 2.9 s |
| 100, 100 for each station | 0.91 to 0.99 | 0.84 to 0.93 | 18% to 10.5% | 3.1 to 3.5 s |
| 48, 100 | 0.92 to 1.05 | 0.78 to 0.93 | 10% to 6% | 6.5 to 3.1 s |
| 16, 1,000 | 1.09 to 1.13 | 1.01 to 1.09 | 6% to 4% | 2.7 to 1.8 s |
