# What the governor may believe

## The problem

About twenty open bugs broke `admission`, `rate` or `delay`. They looked like one mistake: the post believes an estimate when it has no fresh word from the slowest tablet. I looked for one bound that holds whatever the estimate says.

## No one bound

| bound | why not |
| --- | --- |
| Never more on the way than the slowest link clears in a minute | Not built. That is 2,300 packets, and a link of 20,000 with a round trip of 200 ms needs 4,000 for `rate`. |
| Stop when the oldest packet that some tablet lacks is too old | Not built. In the trace that it was meant for, 4.5 s of the cut were queued when that packet was 2.2 s old. |
| Never faster than a tablet that is catching up | Not built. [Every passing boat would set the site's rate.](slowing-late.md) |

Traces showed several beliefs, each of which could be dropped by itself.

| the belief | what holds now | gain |
| --- | --- | --- |
| [An unknown backlog is long](bugs/backlog-outlasts-a-minute.md) | It does not grow until it is known. | 20 seeds of 20 pass, from 2 |
| [A lag is short if the pace is high](bugs/leap-of-the-pace-stops-the-site-for-a-returning-tablet.md) | It must also be short for the tablet's own intake. | On real processes the worst 20 s got 183 a second, from 1 |
| [What a ceiling frees goes to the backlog](bugs/ceilings-lower-each-other-on-links-that-thin.md) | It is made to. | Shares of 0.86 to 0.90, from 0.73 to 0.83 |
| [A neighbour has only what it had at the last search](bugs/lane-to-a-tablet-that-catches-up-runs-dry.md) | It is asked again. | Not measured alone |
| [A search's last reading is the cut](bugs/search-takes-its-own-jam-for-the-cut.md) | What a still site has carried stands. | 15 of 16 far or lossy sites pass, from 13. They include the two that were traced. |

## Drawn returns with readers

`TestDrawnReturns` has only readers in order, and seldom fails. I drew 200 small sites in which one tablet or a crew of three is away for 2 to 30 s, and ran them as campaign trials, whose readers roam and ask for the newest updates.
One such reader makes its tablet jump, and the backlog then moves by the fetcher and not by the scheduler. Of the first hundred 19 failed, and of the same sites with no such readers 1 in 64.

Leaving out crews with a lasting live reader, 162 remain. Of those, 24 failed before these changes.

A tablet with a gap and no live reader might leave the window whenever it lags. That cured none, and broke two more.

With the changes 12 fail. Nine of those are [crews with two ways in](bugs/crew-fetches-its-history-twice.md). In three, a live reader is late after a second absence. One of those three passed before.

## Leaps from idle

These are 40 far or lossy sites, idle until 62 s and then flat out. The first window is far smaller than what the post tries, so it pauses, and the pause comes back looking like a cut. I took that for the cause, and was mostly wrong.

| change | fail, of 40 | mean share |
| --- | --- | --- |
| None | 20 | 0.829 |
| The post is told the cut, and admits 96% of it with no window | 19 | 0.856 |
| A first window for twice the narrowest link | 18 | 0.845 |
| For four times | 18 | 0.852 |
| And the answer follows the peak up just after a search | 18 | 0.854 |
| And no search ends while there is no queue | 18 | 0.854 |
| Those three, and a plan with a queue and little shortfall rises | 20 | 0.846 |
| Those three, and full patience in a search | 18, and more of them late | 0.851 |
| Four times, and links learn three times as fast after a leap | 19 | 0.845 |
| Four times, and they learn at 0.4 of the speed | 17 | 0.851 |

None was kept. A wider first window would flood a site whose cut is its one narrowest link, for a gain of two sites.

## The rules for 64 tablets

There were two. The rate that has lasted now recovers in 3 s on every site, and no kept trial minds.

The room for a site that is forming is still only for large ones. [Giving it to any post whose links carry the stream](lost/room-for-every-forming-site.patch) broke no kept trial's `rate`, `delay` or `admission`.
It stays out only because small far and lossy sites, which would have to pay that room back, have not been run with it.

## Cost

In one run of a valley of 200, with the first five mends and a variant of these two, staleness at the 95th percentile went from 1.7 to 1.4 s, and at worst from 5.5 to 5.0 s.
