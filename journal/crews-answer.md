# Crews answer

## The problem

Nothing left a tablet: no SOS, no position, no photo. The stream's promises rest on its having one source, so we kept that, and added a way up to the post. [The design](../docs/design/reports.md) describes the result.

## What we chose, and why

| Question | Chosen | Left, and why |
| --- | --- | --- |
| Who answers for a report? | Its sender, on disk. Neighbours too, for an urgent one. | Custody at every hop costs a sync a hop, and a dead relay would still take reports with it. Not built. |
| How is it acknowledged? | By the stream, and by a signed answer if the sender asks. | The stream alone. A tablet that was off, or is hours behind, would never learn, and nothing could say why a report waits. Not built. |
| What names it? | A random ID, as the only update of its own publisher. | Counters in a series. Built: see below. |
| Who checks it? | Every relay, by a certificate and a signature in each piece. | Only the post. That saves about 140 bytes in 1,200, but a stolen tablet could take any number of turns under others' numbers. Not built. |
| How does an old site allow reports? | `--allow-reports`. New sites have a field in their keys. [Since reversed](what-could-be-cut.md). | Allowing all. A program that reads `text` from JSON and ignores `sender` would take a crew's words for an order. |

## Counters lost

The first version counted a tablet's routine reports within a series, to use the ledger's own rule of order. [The patch](lost/reports-in-series.patch) has it, against the code of that moment. It needed three rules of its own:

- A report that might be replaced had to end its series, or it would leave a gap.
- Each life of a node began a series, or a restored disk would use a counter twice.
- A report whose forerunner was lost with a branch had to leave its series after 30 s, under a second name.

The campaign still found a repeat. After a theft, a report was once recovered and once published anew, by all signs under its second name. With one name for each report, those rules went and that seed passed.
Order now comes from each piece naming the report before it. The price is that one tablet's reports do not compress against each other. We did not measure that.

## Filling the cut

Two paths, of 40 and 100 packets a second with 1% loss, and two tablets that send reports of 30 kB flat out. One seed each. Headers and signatures put the ceiling near 93%.

| Change | Share of the cut |
| --- | --- |
| Pieces take only the frames that the stream leaves | 72% |
| They go first towards a neighbour that has as much of the stream | 90% |
| And a lane that is moving asks no questions | 92% |

We had guessed that the way up is idle. It is not: the scheduler sends mixtures uphill whenever a neighbour might use them.

## Larger sites

The 92% did not hold beyond two plain paths. On a levee, a lone sender's third report took about 40 s, and held up all later ones. Each fast rung poured pieces into the row that was nearest the post.
Relays served a lane in order of arrival, so a piece at the far end of that row lost most of its share at each of ten meetings.

These are shares of the cut on seed 5301, with one sender and with eight, by [this method](down-a-height.md#later-figures).

| Change | `levee` | `bridges` | `tight` | `patchy` |
| --- | --- | --- | --- | --- |
| None | 0.00, 0.02 | 0.01, 0.07 | 0.56, 0.59 | 0.65, 0.76 |
| The earliest report's pieces go first | 0.36, 0.20 | 0.39, 0.20 | 0.56, 0.65 | 0.90, 0.75 |
| **And a neighbour with more waiting gets one piece of each lane** | 0.83, 0.61 | 0.51, 0.44 | 0.56, 0.68 | 0.84, 0.82 |
| The same, only where there is another way | 0.80, 0.58 | 0.55, 0.27 | 0.56, 0.67 | 0.87, 0.75 |
| The same everywhere, with backlogs of at least 128 | 0.81, 0.50 | 0.41, 0.43 | 0.51, 0.66 | 0.87, 0.82 |

On 30 runs with new seeds, 7 reach 0.85, where 4 did. Three broke a promise before, and none does now. Three lost up to 0.03.
It costs 4 bytes in a piece and 2 in a release. In `reports-48`, the reports' p99 went from 15.8, 27.8 and 20.3 s to 16.8, 33.0 and 19.2 s, and the slowest SOS from 3.4, 9.5 and 4.9 s to 3.7, 8.7 and 5.0 s.

No piece wandered. Before the change, a build that logged each hop found that all 125,400 pieces on five layouts made a whole number of trips of their sender's depth. [The rest of the gap is open](bugs/reports-miss-the-cut.md).

## What else failed

- **A thief's post swallowed reports.** Their senders saw them accepted and deleted them, and the revocation then voided that term. Senders now remember their latest accepted reports, and send again those whose
  branch the stream leaves. At first that was in memory, and the checker excused a sender that restarted. Now the file stays, renamed with its place, which needs no sync, and the excuse has gone.
  A newer position deletes the older one's file, or a node would read 2,560 of them at each start. [The bound of 2 MiB went later](bugs/a-thief-withholds-older-reports.md).
- **A report lost its subject in silence,** beyond its sender's share of the state. Holding it at the post would have blocked its lane for good. The sender now keeps the same account and refuses at once. Since it cannot know
  of a full state, it also reads its report in the stream, and warns.
- **No report was replaced after a restart,** since the disk did not say which had left. Taking all for unsent calls a published report replaced, which a test shows. A sync before every departure would double a position's cost.
  So only a report that must wait is marked, in its file's name.
- **A retry published an SOS twice.** The outbox ignored `Idempotency-Key`. A table of keys on the tablet would need saving and a bound. Hashing the key into the report's ID needs neither. The hash covers the content,
  because a restarted node could not otherwise tell a key that is used again from a retry, and would lose the new report.
- **An SOS was published twice.** We first had the post take an urgent report even where a hole in its log might hide it. A wiped spare that was promoted then repeated old ones, in 2 of 24 seeds. Now a report says
  how long the stream was when it was queued, so only a hole after that holds it up.
- **A backlog came at 16 reports a second** after the post had dropped it, on real nodes. Only 32 reports ask at a time, and the last row above silenced those. A lane now starts again when the post changes or turns it
  away: 4,096 reports took 2 s, where 577 had taken 40 s.

## Results

[The figures](down-a-height.md#later-figures) are single runs. Without reports, `accepted.csv` and `links.csv` were the same byte for byte as before, in four seeds of the campaign and in `churn-48`.

One full run of `reports-800` (160 s, `--stand-in`) kept every promise, and published all 12,828 reports. The slowest SOS reached 99% of the tablets in 1.95 s. Settled, the worst tablet got 304 packets a second with a p99 of 0.74 s.
The post's own publisher had a p99 wait of 6.4 s over the whole run. It took 32 core-minutes and over 15 GB, and came before reports' files were marked or kept after acceptance.

Eight real nodes had 14 kills, a split of 10 s and a takeover, in each of three runs of about 1,900 reports. None was lost, repeated, out of order or under the wrong name, apart from about 40 positions a run that newer ones could replace.
Later runs added power cuts.
