# The state yields to a stream that will bring it

## The problem

[Pages went ahead of the live stream](nearest-the-present-first.md), and the reader of the state slowed the post as any reader in a gap does. Two bugs came of that:
a tablet that [joined as a burst ended](bugs/joining-after-a-burst-is-slow.md) took up to 24 s, and a reader on [a full site with small disks](bugs/subjects-and-a-damaged-post-miss-the-rate.md) cost it a third of its rate.

A trace of real nodes showed the first. About 4 s after the burst the post began its sweep. The tablet's link was full of older pages, so its live run fell behind, and the pace went from 107 to 5.

## After a burst

These are real nodes on an overloaded machine, and the new tablet's link is 100 packets/s. The figures are its seconds until the state is exact.

| option | 20,000 subjects | 200,000, in one run |
| --- | --- | --- |
| As it was | 11.1, 12.3, 14.7, 21.1 | 130 |
| [The post ignores that reader's gap for 20 s](lost/a-grace-for-the-state.patch) | 13.8 to 22.7, in six runs | |
| For a minute after a lull, that gap neither counts nor presses | 16.0, 17.3, 19.3, 20.1 | 120 |
| And pages take only spare frames then | 9.8, 10.2, 11.0, 11.6 | 74 |
| **And a search takes the pages that arrive meanwhile** | [Below](#later-figures) | 38 |

The first guess was that the post slowed for the gap. It also slowed for the live run, which the pages alone were enough to starve.

The last row came from the test. With the whole sweep on its disk, a simulated tablet went on fetching the older pages for 7 s. That took 16 s in all, and now takes 8 to 11.

The price is that the picture can be whole later: in 8.8 s for 7.5, where a simulated tablet joins in a lull. And a post that is held back can look like one in a lull, which made [one failing trial worse](bugs/state-reader-holds-up-a-slow-backlog.md). So the rule is off while another reader waits in a gap.

## On a full site

| the state takes only spare frames | the three trials' share of the cut | a new tablet's picture under a stream of 300: on 400, on 40 |
| --- | --- | --- |
| Never | 82%, 66%, 66% | 3.3 s, 17 s |
| Always | 94%, 96%, 94% | 6.5 s, over 40 s |
| **For what was shed, on a tablet that has kept up for 48 s** | 94%, 91%, 94% | As it was |

Such a tablet gets every new page in the live stream, so it is exact within one sweep. Real segments have 16,384 packets, so only a large state reaches into what was shed.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures recorded by commit 0f5d36f4.*

A new tablet joins on one shaped link, and runs `tidecast state --watch --json`. The times are from its start. The subjects are GeoJSON points of about 115 bytes, published flat out with `--subject-from id`, and then at 12 a second.
These are four real nodes on one overloaded machine of 32 cores. Each range is over three runs, and each exact state was compared with what had been published.

To repeat a row, run `tools/latecomer/measure.py PROGRAM state` as root, followed by the row's first five numbers.

| subjects | updates | link | it joins after the burst, s | more full packets/s | whole, s | exact, s |
| --- | --- | --- | --- | --- | --- | --- |
| 20000 | 3000000 | 100 | 0 | 0 | 5.4 to 6.3 | 6.3 to 7.2 |
| 20000 | 300000 | 100 | 0 | 0 | 5.7 to 8.2 | 8.4 to 10.7 |
| 20000 | 300000 | 100 | 20 | 0 | 5.5 to 6.1 | 6.6 to 7.3 |
| 20000 | 300000 | 400 | 5 | 300 | 2.5 to 2.6 | 11.9 to 12.3 |
| 200000 | 3000000 | 100 | 0 | 0 | 29 to 32 | 33 to 44 |

Three more runs of the last row, a few commits earlier, were exact in 47 to 56 s. In four of those six the post peaked at 92 to 95 MB, and in the others at [104 and 138](../docs/known-issues.md).
The new tablet peaked at 64 to 68 MB, and once at 106.

Behind 40 packets/s under a stream of 300, with `--min-rate 100`, an order every 2 s takes 0.3 s at the median. The worst of 180 took 1.8 s, in three runs of `measure.py PROGRAM orders`.

At commit b8ddcd65, on a link of 100, a new tablet's map has drawn all 20,000 in 8 to 9 s, and has them all right in 10 to 17 s. Behind 40 packets/s under a stream of 300, it draws them in 20 to 21 s. An order every 2 s then takes 1.8 s at most.
