# Pieces go down a height

## The problem

A report's pieces went only to neighbours that are fewer hops from the post. That left every longer way idle, and reports alone [got as little as 8% of the cut](bugs/reports-miss-the-cut.md). The aim is 85% of what the links allow.

## The design

The carrier takes opaque *parcels* to the post. It cuts, signs, repairs and asks, so the pool and the gate know nothing of pieces.

| Rule | Why |
| --- | --- |
| A node's height is its hops plus a *lift*, which rises while pieces wait over 50 ms. | A standing queue opens longer ways, and no piece circles while the heights stand. |
| A neighbour is lent what it has lately passed on in a round trip and 0.1 s. | By the link's rate, a fast link pours pieces in behind a narrow place. |
| Each certificate goes once on a link (`uplink/signers`), and a piece names its parcel by hash. | A piece has 1,080 bytes of data, where it had about 935. |
| Pieces go ahead of the stream to a neighbour that is within a block of this node. | Where every link is needed for the stream, some neighbour is always a few packets behind. |
| A lane is a sender's parcels of one class: urgent or not, short or long, its own or kept. | A position does not wait for a photo, nor an SOS for what its tablet keeps for a thief. |
| A short urgent piece goes by hops alone, in the next frame, for 4 KiB a second. | Lifts and windows are for bulk. |
| A full queue drops from its longest lane, at 8,192 pieces. The post gives a parcel all its room at once, or none. | One member cannot crowd out another, and many large parcels cannot all stay unfinished. |

## What each rule gains

These are shares of the cut, with one sender and with eight, on seed 5311 and by [the method below](#later-figures). Shares over 1 include backlog, or a sender's wider cut.
The first row is this carrier with the first four rules taken out, and each of the next has one put back. The third stands in a smaller piece for a certificate in each.

| Rules | `patchy` | `levee` | `bridges` | `tight` | `shortcut` |
| --- | --- | --- | --- | --- | --- |
| None | 0.98, 0.97 | 0.25, 0.23 | 0.44, 0.39 | 0.36, 0.70 | 0.06, 0.19 |
| Lift alone | 0.97, 0.99 | 0.83, 0.67 | 0.62, 0.68 | 0.56, 0.63 | 0.72, 0.83 |
| Lending alone | 0.98, 0.98 | 0.53, 0.52 | 0.64, 0.63 | 0.35, 0.72 | 0.08, 0.20 |
| Certificates once, alone | 0.98, 0.97 | 0.30, 0.25 | 0.51, 0.46 | 0.42, 0.73 | 0.06, 0.20 |
| Ahead within a block, alone | 0.99, 0.97 | 0.25, 0.22 | 0.44, 0.39 | 0.37, 0.68 | 0.05, 0.19 |
| The first three | 0.98, 0.96 | 0.93, 0.98 | 0.99, 1.05 | 0.62, 0.70 | 1.02, 1.02 |
| All four, on seeds 5311 to 5313 | 0.96 to 1.00 | 0.92 to 1.01 | 0.96 to 1.09 | 0.67 to 0.78 | 0.90 to 1.09 |
| The old uplink, on those | 0.81 to 1.01 | 0.59 to 0.88 | 0.47 to 0.69 | 0.41 to 0.69 | 0.08 to 0.34 |

The first row is worse than the old uplink, which had a rule of its own to turn pieces away from full neighbours. Lending replaces that.

On `tight` every node's links carry just the cut. The post's neighbours must take in the stream and a quarter of the reports, so the links allow 0.80. The six runs get 84 to 97% of that, so **one of the 30 runs just misses the aim.** Seed 5311 tuned the last rule.

### Wrong guesses about `tight`

- **That the post was the limit.** I took the 0.62 for the time in which a sender's window fills, and pieces steal from a stream that cannot keep up. From 45 to 75 s it was 0.60, and the backlog was at the sender.
- **That the window was too small.** Lending for 0.2 s gave 0.65.
- A quarter of the sender's pieces waited for spare frames, because its neighbour was a few packets behind. With every piece spare the share was 0.49, and with every piece ahead 0.74. That would starve a neighbour that really needs this link, so one block is the limit, at 0.71.

### Five more tries at `tight`

The post sends a backlog at the full cut, its neighbours fall behind, and pieces then get one frame in 100. The backlog runs out, and the links idle until pieces come again. They are busy for 88% of the time.
These are shares of the cut, of which 0.68 meets the aim. Runs of one rule differ by 0.05, and the seeds are from 5311 to 5323.

| Rule | One sender | Eight | Elsewhere |
| --- | --- | --- | --- |
| As it is: ahead of the stream within one block | 0.66 to 0.69 | 0.68 to 0.76 | |
| Within three blocks | 0.67 to 0.73 | 0.71 to 0.75 | `patchy` loses 0.03 |
| To any neighbour that the post waits for | 0.73 to 0.75 | 0.50 to 0.77 | |
| Within four blocks, and beyond that one piece at a time ([the patch](lost/one-piece-for-a-lagging-neighbour.patch)) | 0.65 to 0.77 | 0.70 to 0.78 | The two-way test falls to 0.81 |
| A quarter of a lagging link | 0.65 to 0.69 | 0.61 to 0.70 | |
| Pieces that have waited 0.1 s go ahead, and that way then rests for 0.3 s | 0.68 to 0.72 | 0.70 to 0.77 | `patchy` loses up to 0.22 |

Without neighbours' copies of long reports it was no better. None was kept. What is still untried is to have the post pace reports by the rate at which their pieces come.

Later tries, as shares of what the links allow, of which 0.85 meets the aim. One sender ran on seeds 5312, 6104 and 6105, and eight on 6106 to 6108. Runs of one rule differ by 0.08.

| Rule | One sender | Eight |
| --- | --- | --- |
| As it is | 0.79 to 0.85 | 0.88 to 0.97 |
| Ahead within 8 blocks | 0.82 to 0.91 | 0.81 to 0.89 |
| Within 16 | 0.82 to 0.93 | 0.69 to 0.75 |
| Within 8, but one while the post holds back | 0.81 to 0.86 | 0.91 to 0.93 |
| Within 16, or three while it holds back, and a window that remembers for 2 s | 0.86 | 0.81 to 0.97 |

None met the aim on all six, so none was kept. With one sender, a slower lift, a longer memory alone and a wider least window each changed less than the noise.

I took 0.80 on `patchy`, seed 5322, for a miss. But one of that sender's two links is also in its neighbour's cut. The four links must carry the stream and the reports, which allows 0.83.

## The SOS that took 12 s

On seed 5402 of `reports-48`, under churn, the slowest SOS took 12.1 s to reach the other tablets' readers of urgent updates, and 10.2 s with this carrier. An earlier guess was that churn cuts readers off. That is the smaller part.

| Part of the 10.2 s | Time |
| --- | --- |
| The sender's district has no link to the post | 2.25 s |
| The way to the post, and three disks | 0.3 s |
| The district is cut off again | 1.75 s |
| Its tablets have links, and wait for the stream's backlog | 5.9 s |

The other eleven were at the post within 0.45 s, and then waited 3 to 5.5 s in the same way. A tablet that keeps up left an urgent packet to the scheduler for 4 s before it fetched it, so that a deep site would not fetch every order twice.
It now waits 0.5 s while urgent packets are rare, which is one in 2 s, or eight at once (`ledger/glance`). That holds for the old uplink too.

With the old uplink on seeds 5401 to 5413, the slowest SOS took 3.2 to 12.1 s, and with the short wait 1.0 to 5.7 s. Two seeds are still over 5 s.
The stream's share under churn fell by 0.06 to 0.15 on three seeds, rose by 0.05 and 0.09 on two, and moved by about 0.01 or less on the rest. The falls are not traced. With this carrier, seed 5402 has none, and its SOS takes 3.4 s.

Those figures are of a first rule, which gave the short wait to one packet in 2 s however many came. That broke `rate` in two kept trials in which every third update is an order. The present rule gives the same figures on seed 5402.

Positions no longer wait behind their tablets' photos. Their p99 to the post was 10 to 18 s on seeds 5401 to 5403, and is 1.4 to 3.8 s.

## The SOS that takes 6 s

On seeds 5409 and 5413 every SOS is on three disks within 0.4 s of having a way there. The slowest readers are cut off just after that, for about 3 s. With links they take at most 3.1 s, or 3.6 s from when the radio could have linked them, and half of all readers take under 1 s.

| Tried | Median | Slowest with links | Slowest |
| --- | --- | --- | --- |
| As it is | 0.95 s | 3.1 s | 5.9 s |
| A rare urgent packet is fetched after 0.1 s, and not 0.5 s | 0.6 s | 3.2 s | 7.1 s |
| A search whose way has broken is repeated after 0.25 s, and not 1 s | 1.0 s | 2.0 s | 5.8 s |

So the last second is a search that churn has broken. Neither was kept: the first cost one seed 0.11 of its stream under churn, and the second would multiply every search of history.
To flood every urgent report as a [heard](crews-hear-each-other.md) one would need no search. But all chat would then cross each link twice, and be labelled as not at the post.

## Round a thief

Heights believe what neighbours say. [A flood within a budget](bugs/stolen-tablet-holds-up-reports.md) takes over where that has long brought nothing.

## Rejected

| Idea | Why not |
| --- | --- |
| Check pieces by the try's one signature | Pieces take different ways, so each needs a proof of its own. A hash tree's is 176 bytes, and a signature 64. A short try now has two signatures, which is the price of a carrier that knows no format. |
| Ask for a certificate when it is first needed | That adds a round trip at each hop to a crew's first SOS. |
| Number each question | An answer to a question that has been asked again must still count, or a slow way never ends. A replayed answer is true of the same post, and repairs once for each question. |

## What is left

- Receipts and health reports still have uphill queues of their own. `Send` and `Cancel` are "until confirmed", and the two together are "newest wins". A parcel would need one more field, to say whom it is for. Each would cost 64 bytes for its signature.
- A member on the way can replay another's old urgent pieces, and so spend that one's ration beyond it. The SOS then goes as bulk, and [spreads](crews-hear-each-other.md) after 2 s.
- Nothing here has been measured at 6,000 nodes, or on a shared channel.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures from the first builds with [stamped reports](one-stamp.md). A star marks one from before those.*

In `scenarios/reports-*.yaml` the post publishes 300 packets a second while 5% of the links change each second. Every tablet sends [a position](../docs/operating/reports.md) every 10 s, or 20 s at 6,000 nodes, and twenty send a photo of 200 kB at once.
Four tablets each send three SOSs, or eight at 800 nodes and more. Each seed is one simulated run, with `--stand-in`. The first row is by `go test ./internal/lab/sim -run LateOnlyOutOfReach -v -churn-seeds SEEDS`.

| Nodes | Seeds | Slowest SOS, to the other tablets | Without the time out of reach | Positions' p99, to the post | Last photo, to the post |
| --- | --- | --- | --- | --- | --- |
| 48 | 5401 to 5403, 5409, 5413 | 1.5 to **5.8 s** | 1.5 to 3.6 s | 1.5 to 4.0 s | 14 to 20 s |
| 800, for 50 s | 5102 | 3.3 s | | 2.6 s | |
| 6,000, over 112 hops | 5101\* | 3.7 s, to 99% | | | |

Seeds 5409 and 5413 were the worst two of thirteen. At 6,000 nodes the p99 of all reports was **55 s**\*, since churn kept the cut under the load. Simulating that takes 67 GB.

**Reports alone get 85% of what the links allow, but for some runs on `tight`.** The table has [layouts](../docs/laboratory/layouts.md) of 48 nodes with 1% loss, on seeds 5311 to 5313.
The farthest tablets send reports of 30 kB at 110% of the site's cut. The share of that cut counts those accepted from 15 to 35 s, so a backlog can take it over 1.

| Layout | Share with one sender | With eight |
| --- | --- | --- |
| `patchy` | 0.98 to 1.00 | 0.97 to 1.00 |
| `levee` | 0.92 to 0.93 | 0.95 to 0.98 |
| `bridges` | 0.99 to 1.01 | 0.99 to 1.04 |
| `shortcut` | 0.95 to 1.02 | 0.97 to 1.06 |
| `tight`, whose links allow 0.80 | **0.66** to 0.69 | 0.68 to 0.76 |

Twelve real nodes ran for 75 s under `tidecast cluster`, on seeds 5204 to 5206\*. Each run had 8 kills, 8 power cuts, two splits, a takeover and a hand-back.
Of 6,344 queued reports, 48 were positions that a newer one replaced. Each of the others appeared once, with the right sender.
