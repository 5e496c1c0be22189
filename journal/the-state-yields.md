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
| **And a search takes the pages that arrive meanwhile** | [The manual has these](../docs/performance.md#state) | 38 |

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
