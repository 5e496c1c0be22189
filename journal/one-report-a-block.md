# One report a block

## The problem

A site that carries its load takes 1.3 frames for each delivery. I counted every frame by why it left, on 60 tablets at 600 packets/s.

| frames for each useful symbol | |
| --- | --- |
| Symbols that taught nothing | 0.156 |
| Reports, mostly to suppliers after every 16 packets | 0.085 |
| Symbols that were lost | 0.011 |
| Requests, pulses, marks and all else | 0.012 |

A report can cancel only a symbol that has yet to leave. With no queue there are none, until the block is whole.

## Options

Each figure is one run. The steady site has 24 tablets, and the bad hour 120.

| | steady | a bad hour | its staleness, p95 |
| --- | --- | --- | --- |
| As it was | 1.293 | 1.298 | 6.6 s |
| Report when a block is whole, and otherwise after 64 packets | 1.241 | 1.267 | 3.3 s |
| And links accept a tenth of waste, in place of a fifth, while the site is still and the load fits | 1.166 | 1.225 | 4.6 s |

The second row cost something where symbols do queue. Rings in a row that fade fell from 0.843 to 0.798 of their cut, and fast links with 100 ms from 0.907 to 0.861, on two seeds each. Those runs also had
[new quotas after a leap](the-first-block-of-a-storm.md). So **it is kept only where the load fits and the link does not fade.**

The third row leaves fewer links ready when one fails. One run cannot show what that costs in staleness, which matters more than frames, so it was not kept.
