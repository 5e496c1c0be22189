# Steering by shortfall

## The problem

The scheduler needs one number from the post, the pace that quotas are planned for, and its cost is lopsided. With an oracle, on seed 1 of `any_site.py`:

| admitted | planned | kept of 40 | mean worst-window share | median p99 |
| --- | --- | --- | --- | --- |
| 0.97 | 0.97 | 40 | 0.945 | 1.96 s |
| 0.97 | 0.985 | 40 | 0.947 | 1.72 s |
| 0.985 | 0.99 | 40 | 0.957 | 2.19 s |
| 0.985 | 1.02 | 37 | 0.927 | 3.22 s |
| 0.97 | 1.03 | 35 | 0.917 | 2.82 s |
| 0.93 | 1.15 | 24 | 0.835 | 4.00 s |

So the plan must sit within about 1% of a cut that nobody knows. The old governor steered by lag and queues, with about 120 numbers. Neither says which side of the cut the plan is on. Links carry
only their plan, so a queue stands at any pace if as much is admitted as is planned. And a loop's lag jumps by a lap when its far side comes into use.

## The signal

I measured three candidates at the post, with the oracle, as the range over 40 sites.

| plan | longest queue | worst lag | shortfall |
| --- | --- | --- | --- |
| 0.965 | 0.00 to 0.65 s | 0.02 to 2.8 s | 0 to 0.012 |
| 0.995 | 0.00 to 1.1 s | 0.03 to 2.9 s | 0 to 0.02, but for two lakes and one stuck meter |
| 1.02 | 0.01 to 1.6 s | 0.13 to 2.9 s | 0.024 to 0.10, but for chains |

The *shortfall* is the share of a link's symbols that were asked for past its quota when the peer lacked 12 or less. It alone separates the rows on every site without a baseline. So the shortfall sets the plan, and
queues set how much less than the plan is admitted.

## The plateau

The first governor climbed until it saw a shortfall, and stopped at 0.49 of the cut on every slow lake. Just past one side's capacity the gap is a symbol or two, and the near side repairs it long before the far
wave could. That is a true shortfall, and locally it is a true cut. I looked for a local test and found none:

- An augmenting path: in the trap both of the post's links are full, of the same data.
- Summing the quotas of the repairing links around a region: regions merge through any link that happens not to be repairing.
- Waiting a lap on some blocks: on a true cut each such wait is a stall of 5 to 10% of a window.

So the governor steps over plateaus. It plans for 1.3 times what has been carried, which makes the gap large enough for the scheduler's patience. Past the true cut, the worst tablet's *rank* then grows at 0.95 to 0.99 of
the cut for two or three seconds, until repairs begin to collide. That peak is the estimate, and cruising starts just above it.

## Versions

Seed 1, and 23 transient scenarios (the hard files, leaps, rises and falls).

| version | sites kept | mean share | transients kept | what was wrong |
| --- | --- | --- | --- | --- |
| One integrator on the shortfall | 29 | 0.855 | | The plateau. A stall at the start also cut the capacity to the plan of that moment. |
| From above, with a climb that has momentum | 38 | 0.947 | 12 | It overshot by 8% on far radios, whose loop takes 4 to 5 s, and flooded slow cuts. |
| The same, bounded by the laggard's intake | 40 | 0.948 | 14 | Intake is a one-second average, so leaps ramped at 15% a second. |
| Seek and cruise, on the growth of rank | 33 | 0.917 | 9 | The aftermath of each search looked like a collapse, or like room, and began another. |
| A search keeps its best reading, and waits longer after a change | 40 | 0.95 | 20 | Under churn it got 0.92 where the old governor got 0.975. |
| A third phase that tracks | 40 | 0.955 | 20 | Kept |

Other steps, each alone:

- **The worst values cross the mesh at shared moments.** Each hop used to hold them until they had changed enough, which made the trip 1.5 s on a strip of 17 hops. Passing them on when the echoed time crosses a multiple of 192 ms halved that.
- **The least inflow of any node is a bound with 5% of slack.** A node knows only its outgoing rates, and an idle direction reads up to 10% off. Without slack a ring sat at 0.963. With no bound at all, 26 hard sites lost 0.3 points and one promise.
- **Queues are summed along a path.** On `levee`, 50 cuts in a row each held 30 ms, which no maximum shows. With a smaller aim for the shortfall, p99 fell from 3.6 to 2.5 s. The aim alone gave 3.15 s, and the sum alone 2.9 s.
- **While tracking, the flow is averaged over 4 s and the plan over 0.7 s.** With one short memory, each tablet that was cut off for two seconds shut the window on everybody: 0.927 against 0.981.
- **The post tells links to be less patient while the site changes.** On a living site with churn, staleness fell from 1.9 to 0.9 s on one seed, and stayed at 3.3 s on another. It made no difference to leaps.
- **A search opens at the narrowest link,** which no cut is under. Opening at a share of the bound would flood a radio that joins two LANs.

- **A bound that is met with no queue is doubted.** On real processes, a tablet on a shaped 500 kbit/s line that gained a cable got 55 to 77 updates a second, where the old governor gave 300. The pace was capped at the links' measured rate, and the meter
  learns only from frames that would have queued, so each waited for the other and they crept up by 4% a second. No simulated radio shows it. With the doubt it is 300 or more again, and 218 to 224 on a 2 Mbit/s line. It changed no figure on 80 drawn sites.
- **A full cut pulls the capacity down to what it carries only a turn after a search.** On a far lake the search overshot to 1.27 of the cut, the mesh carried 0.64 while it cleared that, and the pace then sat at 0.83 for a minute. On 25 far or
  lossy loops, waiting took the sites kept from 20 to 23 and the mean from 0.907 to 0.918. Ending the search at a shortfall of 0.18 gained the same, and nothing on top. Letting links wait 3.5 s in place of 2.5 gained 0.006 there, but nothing on 80 fresh sites, and lost a leap.
- **A shortfall does not lower the capacity below the peak.** At 20% loss, repairs showed a shortfall of 1 to 2% with the window half empty, and the pace slid to 0.83 of the cut. On 20 lossy loops this took the mean from 0.902 to 0.920;
  asking for a window 60% full gave 0.918. On 120 fresh sites it kept 117 against 116, with a median share of 0.962 against 0.958, for a median p99 of 1.98 s against 1.89 s.
- **A search opens its window only by what the flow has not yet shown.** A fixed allowance for the blind first trip was 5 s of a slow cut. With this, the last leap that failed (0.85) passed.
- **Links plan for the headroom and the slowing together.** With headroom alone, a ring of 40 packets/s links that was just behind never caught up: p99 6.2 s against 4.0 s.

Each rule taken out alone, on 40 fresh sites flat out (seed 21) and 13 leaps and falls. A mean moves by about 0.003 with any change at all.

| without | sites kept | mean share | median p99 | leaps and falls kept | verdict |
| --- | --- | --- | --- | --- | --- |
| nothing | 40 | 0.955 | 1.81 s | 12 | |
| The shortfall | 39 | 0.950 | 3.45 s | 10 | Kept |
| Slowing for a queue | 40 | 0.961 | 2.98 s | 11 | Kept: 0.6 points buy 1.2 s |
| Slowing for lag | 40 | 0.961 | 1.72 s | 11 | Kept for the worst p99 (4.5 s against 3.7 s), but it now starts later |
| The bound from the least inflow | 38 | 0.952 | 1.77 s | 12 | Kept |
| Ignoring the shortfall just after a search | 39 | 0.955 | 1.69 s | 11 | Kept |
| The cap on a surge of the window | 40 | 0.955 | 1.81 s | 11 | Kept: a fall from 1,600 to 40 scores 0.02 without it |
| Ending a search early on a gross shortfall | 40 | 0.955 | 1.81 s | 9 | Kept |
| Planning a little above the peak after a search | 40 | 0.961 | 1.80 s | 11 | Kept for leaps |
| A longer first search | 40 | 0.957 | 1.78 s | 12 | Kept: on 27 sites with loops, the worst was 0.86 against 0.90 |
| A fading first guess | 40 | 0.958 | 1.83 s | 12 | Deleted |
| Climbing slowly near the last edge | 40 | 0.956 | 1.79 s | 12 | Deleted |
| Two averages that grew with the round trip | 40 | 0.955, 0.959 | 1.81, 1.75 s | 11, 12 | Deleted |
| A margin under the capacity | 40 | 0.957 | 1.75 s | 11 | Deleted |

## A false head or stamp

Heads and stamps used to be maxima, so one false value stood until the next term. They are now taken afresh from the neighbour nearest the post, so nothing can circle. That alone made news slow, since the nearest neighbour is
often an idle link that speaks four times a second. So a newer stamp from any neighbour counts if it is within a second of the nearest one's. Real time overtakes a false one within that second a hop.

## What failed

- **Long rings of 40 packets/s with 20% loss** get 0.75 to 0.85, at a p99 of 5.4 to 7.4 s. Each of 30 hops holds about 70 ms, and the post's neighbours wait for the far side's symbols to come all the way round.
  A wider window, less slowing, more patience, running ahead further or not at all, and a higher aim for the shortfall each left the worst at 0.75 or under.
- Trusting the first guess for the window at the start: no gain on 26 hard sites.
- A stretch of 1.5: 24 of 30 loops kept, against 29. The aftermath lasted into the judged time.
- Under churn: steering by link queues (0.932 against 0.953), ignoring dips in the least rank (0.947), and counting the prefix's lag (0.957 against 0.987).
- A backlog of 0.6 s while tracking brings `churn-bridges` under 5 s, at 0.91 of the cut. 1.2 s gives 1.01 at 6.4 to 7.2 s. I found no setting with both, and chose the rate.

## Wrong guesses

- I expected a one-phase controller to be simpler. Each of its failures took another special case, and naming the three phases removed them.
- I meant to reach ten constants. Measuring a rate through a mesh that answers in 0.1 to 2.5 s, with no false alarm on a lossy radio, took four times that.
