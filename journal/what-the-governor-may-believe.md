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
