# Cells among other links

## The problem

A valley with three cells of 30 was 28 s stale at the median. A row of three real cells got anything from 400 to 800 updates a second.
[Overhearing](one-frame-for-a-crowd.md) had been tuned on cells with at most three ways in. In a valley nearly every tablet of a cell also has links out of it.

## The causes

**The first guess was mostly wrong.** Speakers told the post of about 330 packets/s, and that was taken for a fault in the telling. A trace of each node showed that the figure was true:
four speakers each said the whole stream, and heard nothing of each other. The key passed only over the cell's own links, and those did not join it up.

In the row, a link between two cells took over the warning of the cell's full channel. It started from 16 packets/s and gained about 14 each second.

## What each change gained

These are single simulated runs. The valley has 80 tablets on 1 km, two cells of 24, and 600 packets/s. Its figure is the worst tablet's staleness at the 95th percentile, in seconds.

| change | site and seeds | before | after |
| --- | --- | --- | --- |
| One key, passed over every link | The valley with no faults: 1, 3, 4, 5 | 38.1, 22.7, 20.9, 5.5 | 0.3, 0.5, 0.3, 0.3 |
| Then a warning of their own for links out of a crowd, and speakers that tell their joint rate | The same | | 0.6, 0.3, 0.3, 0.3 |
| All three | The valley's bad hour: 1, 2 | 8.6, 29.8 | 5.8, 17.7 |
| All, on new seeds | The same: 11, 12 | 5.5, 9.8 | 6.4, 3.4 |
| All, on new seeds | The row, in updates a second from 20 to 40 s of load: 21 to 24 | 716, 521, 736, 665 | 841, 822, 880, 838 |
| | Its first 10 s | 63 to 140 | 434 to 441 |

The warning and the joint rate were not measured apart. Forty small sites and forty days with no cells gave the same medians and worst figures as before.

The longer key message tipped two tests that had little margin. So a listener no longer wishes into dead air, and those who return together do not all go ahead of news at once.

## What lost

| option | result |
| --- | --- |
| A key for each cell, carried over other links | Not built. Its parts share no name for the cell. The price of one key is that any member can change it for all. |
| Only the speaker that was yielded to may end the yielding | 3.7 and 21.2 on seeds 1 and 2, for 5.8 and 17.7 |
| With that, no replays ahead of news just because neighbours are behind | 3.6 and 18.8. [The patch](lost/keeping-the-floor.patch) has both. |

[The bad hour is still too stale](bugs/valley-with-cells-is-stale.md).
