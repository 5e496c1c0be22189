# A cut that changed unseen

## The problem

[The governor](three-questions.md) keeps its answer until a loaded mesh shows otherwise. That was tested on sites whose cut stayed put, and on small ones with faults.
Three campaign seeds in 20,000 broke `delay` after a link had slowed. That looked rare, and it was not: the campaign seldom draws a load that rises long after the last fault.

So I stopped tracing seeds, and drew whole families of sites that no tool had tried. Each took ten lines on top of `any_site.py`.

| family | what it draws | kept every promise, before |
| --- | --- | --- |
| *Narrow* | A tree of 5 to 10 nodes with one link of 40 to 100, which in half of them was fast at first. Storms, photos, shifts, or a step to 1.2 to 4 times the cut after 70 s | 224 of 240 |
| *Turn* | The shapes of `any_site.py`. Up to a sixth of the links change rate by 20 s, and the load steps twice | 86 of 90, after the cure for the narrow ones |
| *Back* | The same shapes. Up to a fifth of the tablets crash, pause or are cut off for 3 to 45 s, or links fail, or the post restarts. The load is 0.4 of the cut to flat out | 112 of 120 |
| *Leap* | The same shapes, idle until 62 s and then flat out | 28 of 40 |

The third found the worst fault: **a loop that had been broken and mended carried half its cut for good.** Every figure that we published was from a site that had never been broken, or had no long loop.

All figures are simulated. The scheduler and the ledger changed meanwhile, so only the figures within one row compare.

## The cut fell under a load that fitted

The window is sized in seconds of the peak. With a stale peak of 189 and a cut of 38, it let 12 s of packets in. The post had the evidence within a second, as a queue of over 1 s and a shortfall of 0.6. It
ignored that, because no offer was waiting.

| change | result | verdict |
| --- | --- | --- |
| The peak falls quickly on a queue of over a second, whether or not offers wait | Narrow: 224 to 240 of 240. The 90th percentile of p99 went from 4.1 to 3.1 s, and from 3.3 to 2.8 s on fresh seeds | Kept |
| Without the old rule for a load that barely fits | No change | Deleted |
| The quick fall needs a shortfall of 0.1 too | On a lossy lake the queues along a path add up to a second at any load, so the peak fell with every fade. One day went from 28 s late to 11, and the mean of 40 lossy days from 2.6 to 2.1 s | Kept |
| The peak is capped near the bound, and is replaced by what is carried at the first load after a change | Turn: 86 to 89 of 90, and the 90th percentile of p99 from 3.6 to 3.2 s. I did not measure the two apart on this family. The cap alone did nothing for the narrow sites | Kept |
| In place of the second: pull the rate down to what is carried, on a gross shortfall | Also 89 of 90, but two lakes lost 4 and 7 points | Dropped |
| A link to a dead end is not a way in, so the bound is exact behind a slow link | Narrow, on fresh seeds: mean share 0.981 to 0.990, median p99 1.26 to 0.85 s, 90th percentile 3.3 to 1.7 s | Kept |

The last was the largest gain for the least code. The scheduler already knew which neighbours are dead ends.

## The mended loop

After a break the post finds half the cut, rightly. Three things then kept it there.

1. The search after the return ran while the tablet was catching up, and so relayed little. Nothing started another when it was current.
2. A search opens at the former peak only while the window is half empty. Flat out, it never is.
3. A step of 30% does not escape once a backlog stands. The blocks are already older than a link's patience, so the near side serves every request.

| try | back sites with loops, kept | what went wrong |
| --- | --- | --- |
| Nothing | 43 of 48 | Five were at 0.49 to 0.55 |
| Search again from the best peak, when the last ceiling goes | 46 of 48 | A restarted post has no best, and a link's return has no ceiling |
| A leap to twice the peak after every change, with its guess held until the search ends | 47 of 48 | Three far rings in a row needed longer |
| And a window sized for the guess | 45 of 48 | The backlog grew, and the near side still served it |
| Drain the mesh first, or leap for 4 s longer | Each 27 of 28, against 26 | Draining also stops the near tablets, so I took the longer leap |
| The longer leap, blind ones only after an ordinary search | 105 of 112 | **It could last for ever.** Planned 40% past the cut, the mesh swings, and each swing restarted the clock that ends a search |
| A fixed time, and never past the best peak once the cut has been tested | 105 of 112 | A restarted post counts as tested before its absent tablets are back |
| The best peak counts only for as many tablets as it was found with | 109 of 112 | Kept |

On 120 fresh back sites of all shapes the last keeps 120, against 112, and the mean share goes from 0.957 to 0.983. That run also had the dead-end bound. Blind leaps at a late step in the load broke two turn sites, so a
peak that is in doubt is not leapt from.

## Smaller changes

- **A search ended while the rate was still rising,** if it was under an old peak. After a catch-up the post then held 203 on a cut of 230, and real processes got 0.83 and 0.84. The clock now follows what is carried, not the peak. Flat out on 30 far
  sites that moved nothing: 0.946 against 0.945.
- **The restraint applied whenever a full cut rose,** though it is only for a tablet that has gone. A dip to 40 then held a mesh at 120 for 16 s. It now needs the count of tablets to have fallen.
- **The first guess is four times the narrowest link,** if that is more than 321. Leaps: mean 0.868 to 0.878, and a far ring from 0.65 to 0.84. As many are kept as before.
- **More patience on long loops** earned nothing with [the new scheduler](the-far-side.md), and is deleted.

## What failed

- **A thorough first search, whenever it comes.** Leaps: 28 to 24 of 40, with the median p99 from 2.6 to 3.8 s.
- **A first window sized for twice the narrowest link.** Far storms were up to 2.8 s less late, and broke `delay` in place of `rate`.
- **Slowing less for queues** that loss alone makes. Two variants gained 0.002 and 0.003 of share on 60 sites, for 0.3 s of p99.
- **Slowing by 30% before the promises fall due,** for `levee-800`. One form kept `delay` at 4.5 s and missed `admission` by 0.1 s. A slightly different one got 0.70 and 7.4 s. A trip of 6 s is too long for this loop to be tuned by hand.
- **Telling the link chooser of a tablet's gap.** After a post has raced at 1,100 a second, links of 400 look dear for a minute, and a tablet that is catching up can be left on a link of 40 with one of 190 in reach. It cured
  none of three such runs.

## What it cost

On the manual's 168 uneven sites, 160 keep every promise where 163 did. The three new misses are far or lossy sites with rebooting tablets, at a p99 of 5.2 to 5.5 s. The flat-out `spread-48` went from 0.988 to 0.973. The scheduler
and the ledger changed too, and I have not found which of the three is to blame.

## What is left

- A leap from idle on a far or lossy radio still misses `rate` on about a third of all sites. The first window allows 1.7 s of loss, and links take 3 s to learn.
- A standing queue with no shortfall at all seems to mean that the plan is too *low*. It showed on three trapped sites. I have not tried it as a signal.
- A boat with a short backlog still nearly stops the post. I traced two such days, and in both the promise required it.
