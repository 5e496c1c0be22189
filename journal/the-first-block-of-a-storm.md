# The first block of a storm

## The problem

`storms-on-a-far-tight-site` broke when other timing changed. Its load leaps from 3 packets/s to the cut of 259. After each leap the worst tablet read nothing for about 4 s.

I traced when each block became whole. Only the first was late: 3.6 to 4.2 s after its last packet, where the rest took about 2 s.

Under a light load every link of a cut has room for everything, so all four carry the same packets. The leap then cuts each quota to 16, and those packets have spent it. The rest of the block is past every quota, and is put off for newer blocks.

## What I tried

A link acts when its quota has fallen by the factor of a leap. Each row is three or four storms of one run.

| for blocks that are unfinished | the first block is whole everywhere after |
| --- | --- |
| Nothing | 3.6 to 4.2 s |
| What was sent counts by the quota that it was sent under | 3.6 to 4.4 s |
| A new quota, and what is due goes as mixtures | 3.6 to 3.8 s |
| 1.3 quotas | 2.1 to 3.3 s |
| 2 quotas | 0.6 to 0.8 s, and later blocks about 0.3 s later |

I had thought the second row exact. My guess, not traced, is that links hear of the leap at different times, and pass on more of the same packets meanwhile. A tight site has nothing to spare for that. I took 1.6 quotas.

| | before | after |
| --- | --- | --- |
| That trial, on 16 new seeds: pass, mean p99 | 13, 4.68 s | 16, 3.59 s |
| 40 uneven days: median, 90th percentile and worst lateness | 1.09, 3.10, 11.8 s | 1.11, 3.60, 9.3 s |
| 40 sites flat out: median and worst share | 0.962, 0.895 | 0.959, 0.895 |

The second column also had [one report a block](one-report-a-block.md), in its first form. In the unit test, the two take the worst backlog from 764 packets to 315.

Now and then a later block still lacks one symbol, and its repair is put off for a second. A third of that patience, for gaps of one or two, took a far levee to 0.845 of its cut, and was not kept.
