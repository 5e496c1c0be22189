# A far end that comes and goes

## The problem

Through a bad hour, a valley of 6,000 tablets on 40 km was 16.8 s stale at the 95th percentile. [An earlier patch](a-deep-site-under-churn.md) cured that, but halved the rate on slow shared channels. Its parts had not been measured alone.

Traces of the governor on valleys of 1,800 and 6,000 showed three losses.

- **Returning tablets held the post to about 20 packets/s, for 7 s in all.** Each judged its backlog by the first of its links.
- **The post heard as few as 76 tablets of 1,800, and then ever more.** Each time the far end came back into hearing, the least rank fell. So what the cut carried read 127 while about 700 passed, and the room shrank with it.
- **A new post read 0 as carried,** and soon took 99 for the peak.

## Each change, alone and together

These are valleys of 900 on 20 km, for 172 s, with one run of each of three seeds. [One patch](lost/a-far-end-that-comes-and-goes.patch) has the switches.

| change | p95 in seconds | median in seconds | kept |
| --- | --- | --- | --- |
| None | 5.6, 6.9, 8.8 | 2.5, 2.4, 4.6 | |
| A. For 6 s after a change, a tablet with peers to spare asks for no less than a full set of links would bring | 6.5, 5.0, 6.3 | 1.6, 1.2, 1.1 | Yes |
| B. For 5 s after the least rank has fallen, the post goes by the gain of the largest standing backlog | 5.4, 5.9, 4.7 | 1.2, 1.8, 1.2 | Yes |
| J. In that time, a longer trip counts at once | 7.1, 5.2, 11.6 | 2.0, 2.3, 3.0 | Yes |
| K. The worst values cross a front of rising depths, so that the far end stays in hearing | 18.1, 15.6, 9.7 | 4.7, 7.5, 3.8 | No |
| A, B and J | 10.5, 4.3, 3.6 | 1.4, 1.0, 0.9 | |
| Those, and I: the rate that has lasted rises in 3 s. And G: a takeover is a change, with 10 s of room | **4.5, 5.1, 5.0** | 1.0, 0.9, 0.9 | Yes |
| Those five, and H: the room grows while the site changes | 4.5, 5.3, 4.0 | 1.0, 0.9, 0.9 | No |
| Those six, and F: links plan for all that the post may admit | 3.9, 4.5, 9.9 | 0.9, 1.0, 1.3 | No |
| Those seven, and K | 4.8, 4.7, 9.8 | 1.1, 1.0, 1.7 | No |

I took the hidden far end for the root, and was wrong. Hearing it is far worse, presumably because the post then follows the worst dip of many more tablets.

J gains nothing alone over the whole run, though it shortened the wait after the first shift on every seed. I kept it because every combination that I measured had it. Changes I and G were not measured alone.
The longest wait in the 20 s with the takeover was 4.0 to 4.3 s without them, and 3.4 to 3.9 s with them.

The earlier patch used a tablet's gain everywhere. B uses it only after the least rank has fallen, which a still site seldom shows.

Change I applies only to rosters of 64 or more. On smaller ones I had measured no gain from it, and it made two kept trials fail. That limit mends neither: [both fail on other seeds](bugs/two-kept-returns-pass-by-luck.md).

## Results on new seeds

Each is one run of 240 s with no operator. None broke a promise, and returning tablets were current in 90 to 104 s.

| valley | seed | before: p95, worst | after |
| --- | --- | --- | --- |
| 600 on 4 km | 71 | 2.5 s, 5.4 s | 1.6 s, 4.4 s |
| 450 on 10 km | 71 | 5.1 s, 7.1 s | 3.0 s, 5.3 s |
| 2,000 on 13 km | 71 | Not run | 2.7 s, 4.6 s |
| 6,000 on 40 km | 71 | Not run | 4.7 s, 6.9 s |
| 6,000 on 40 km | 72 | Not run | 5.0 s, 9.4 s |

The 16.8 s was of seed 1, which is harder than these. I ran only its first 104 s with the changes, and with H. A tablet that loses its links at 20 s stops the post for 3 s, so by the trace it is still about 14 s stale at 30 s.

A whole run of seed 1 on 1920755a gave 6.9 s at the 95th percentile and 12.6 s at worst, and kept every promise. Catching up took 127 s. That build has other changes too, so the gain is not theirs alone for certain.

On 80 small sites flat out and 80 uneven days, the median and the worst stayed as they were.

On four valleys of 80 with two cells, p95 went from 16.1, 14.5, 7.2 and 6.5 s to 17.0, 6.9, 3.3 and 4.0 s. They are noisy: the first gave 40 s with these changes on a slightly earlier build.

## What is left

- The start is now the stalest time. The first poll of 6,000 takes 8 to 10 s, and the pile that it leaves lasts until about 40 s.
- The governor has two more rules, and none fewer.
- [The patch for the worst sites](lost/the-worst-sites.patch) was tried again, and stays out. It left the worst of 80 small sites at 0.860. On 16 loops that fade it took the worst share from 0.35 to 0.45, but the median from 0.715 to 0.712, and the worst p99 from 7.4 to 8.7 s.
- Nothing was tried for the levee of 300 hops, or for fast links with long round trips.
