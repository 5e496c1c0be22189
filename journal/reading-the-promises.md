# Where the promises needed a reading

A checker can flatter in two ways: by lowering the target, or by excusing a node. Each case below had a literal reading
that does one of those, or that fails a perfect run.

| Case | The literal reading | Chosen |
| --- | --- | --- |
| A connected tablet holds no link | Its max-flow is 0, so the cut is 0 and any rate passes | The cut is over attached tablets, and the unlinked one fails with a rate of 0 |
| "No way to attach it" | A spanning tree of bounded degree, which is NP-hard to find | Excused only on proof. If removing the w nodes that it could link to leaves c parts, any tree needs c + w − 1 of their slots. A site that is infeasible for a subtler reason fails. |
| "No pile is left" | A post that is always 10 s late always has a pile, and is never timed from the offer | A pile is excused only for as long as 85% of the cut would need to clear it. A post that takes 45 of 50 updates a second keeps `rate` and now breaks `delay`. |
| Which window gives `share` | Unsaid | The worst. On an 800-node run over bridges the worst was 0.884 where the mean was 0.920, so both are reported. |
| A load that starts in a window's last second | What is still on its way counts as missing | Such a window is spared 5 s of the rise, and one with under 100 updates is spared one update. |
| Who holds a copy | Any disk that synced the data | Data without its mark cannot be delivered while there is no post. A copy counts if its node delivered it, or if too few of the possible receipt-givers are gone for the mark to be lost. |
| Infinite delay in JSON | `null` | 999999. A decoder that reads `null` as 0 would pass any limit. |

A second reading looked only for excuses that reached too far, and found seven. Each has a made-up run in
`excuses_test.go` that the checker had passed or flattered.

| Excuse | What it let through |
| --- | --- |
| Any window of few updates left out its last 5 s | 75% of the cut in 50 KB updates, shown as a share of 1 |
| So did any window in which the load rose | 70 of 90 packets/s, when the load went to 91 |
| No single neighbour can spare a slot | An unlinked tablet that fits between two full nodes |
| The post's own word on when it took an update in | A post that names the moment of its answer, and so hides the time before it |
| A damaged disk holds nothing | The loss of updates that were accepted long after the damage |
| A disk that is 75% full may refuse | Any rate from a post that went on accepting |
| The worst tablet is the one with the lowest share | A share of the bound of 1.8, from a tablet that was catching up |

As a check on the checker, the bridges run was worked out again from `prefixes.csv` and `accepted.csv` alone, by a
separate script. It gave the same share, 0.884, and a p99 of 1.82 s against 1.67 s, which is within one 0.25 s sample.

Churn's share was expected to stay under 1, and need not. It divides by the mean of each second's smallest cut, and that
cut lies at a different tablet each second. On a generated 10,000-node site whose still cut is 571 packets/s, that mean
was 212. A share near 1 under churn is therefore a weaker result on a large site than on a small one, and `worst_pps`
should be read beside it.
