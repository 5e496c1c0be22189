# One bound on the backlog

## The problem

Every limit in the governor was an estimate times a time. So the limit was wrong whenever the estimate was old, and it grew when a tablet in trouble answered later. [An earlier attempt](what-the-governor-may-believe.md#no-one-bound) gave up three bounds unbuilt.
Each of those fails alone. The least of the first two, counted in packets that tablets have been heard to gain, does not.

## The design

The post keeps a few seconds of the least rank that it has heard. [The bound](../docs/design/governor.md#the-bound) is applied after everything else, the trickle included. Only `--min-rate` overrides it.

| part | what it answers | without it | with it |
| --- | --- | --- | --- |
| What the slowest link clears in its minute, or 1.5 times what arrived in the last round trip | Any link may fall. A late answer only looks further back at the same arrivals, so it widens nothing. | A cable that falls under 10,000 a second leaves 6,500 packets | 19 seeds of 20 keep every promise |
| Once promises are due, the most that was gained in 4.5 s since the last change | An estimate can outlive its cut under a light load. | In the unit test a storm leaves 1,000 packets before a cut of 40 | Under 200 |

It replaced the rule that a longer trip counts only slowly on a LAN.
It does not replace the room that a roster of 64 has while it forms. [Giving that to every site](lost/room-for-every-forming-site.patch) was tried again, and six tablets on a deep channel then got 80% on one seed of `TestLossyAndDeepChannelsKeepEveryPromise`.

## What was tried

| option | outcome |
| --- | --- |
| Twice what arrived in a trip | 2,690 packets at the fall, which is too many. |
| The rate that is admitted, times a trip that rises slowly | Not built. A deep site's trip does rise for 8 s at its start, so it would need the rule for LANs again. |
| The bound in place of the window | Not built. It shuts sharply, and a pause comes back a trip later as a lower bound. The window and the slowing keep the post clear of it. |

I expected it to cure most of the trials that break `admission`, and was wrong. It changed no figure of 40 drawn sites flat out, nor the summary of 40 drawn days. It cured neither trial 5000342, where a long trip widened it to 186 packets,
nor [the deaf tablet](bugs/burst-swamps-a-deaf-tablet-in-a-crowd.md). The others that I traced were tablets that are catching up, which it does not count. They took in [less than their links bring](bugs/two-kept-returns-pass-by-luck.md).

## Cost

`BenchmarkMesh/bytes=1024` went from 35,400 updates a second to 31,200, as medians of three runs on 32 idle cores. Those runs had the other mends of that day too. On radios none was measured.
A tablet that falls silent is still forgotten after 0.8 s, and the bound forgets it too.
