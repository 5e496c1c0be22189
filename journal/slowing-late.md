# Slowing late for a returning tablet

## The problem

A backlog of up to 45 s of a tablet's max-flow must be gone 60 s after the site settles. [The earlier rule](catching-up.md) spread that evenly from the
first moment. But a real site never settles, so nearly all of that slowing bought nothing, and every other tablet paid for it. On a ring whose five
leaves take turns to be away for 10 to 45 s, the tablets that never left fell 130 s behind.

## The rule

The post is left alone until a later start would leave it under a tenth of the tablet's intake. It then brakes over about 3 s. If the site changes first, the
minute starts again and nothing was lost. If it stays still, the post takes about as much in the minute as before, but its slowest 10 s are
slower: 0.05 to 0.10 of what was due, for 22 s of backlog, where the test used to hold 0.45.

That leaves little room for error. An even spread corrects a wrong estimate for a whole minute; this has only the step from a tenth to a twentieth. So three
things must now be right: when the site last changed, what the tablet can take in, and what the post does when it is let go. Each was wrong.

## Telling a change from flicker

A false change puts off a catch-up that is due, and a missed one slows the post for nothing.

| a peer is gone | verdict |
| --- | --- |
| When one scan lacks it | The first rule. A radio that misses one sighting in 20 never settles. |
| After 16 scans | Safe at any likely loss, but on a site that changes every 10 s the post brakes for a minute that has already restarted. |
| When its link is silent and a few scans lack it | Not built. It needs the link's state and the reason that it closed, and still a count that suits the radio. |
| After as many scans as this radio would miss by chance once in 10⁸ | Chosen. That is 3 on a perfect radio and 7 at one in 20. A node counts its own misses, and starts with three against it. |

Scans miss a restart that takes a second, so a tablet also reports its own start. It used to do so only if it had a backlog, and to date it 6 s back.
It now always does, and knows the time if it has just started or been frozen. After a partition it must still guess. It aims by the earliest that the heal
can have been, and gives up by the latest.

The ring's figures are the seconds that a tablet which never left is behind the offered stream, on one seed:

| rule | median | p99 |
| --- | --- | --- |
| The even spread | 58 | 130 |
| Slowing late, 16 scans | 26 | 72 |
| With all the other changes here, 16 scans | 5.2 | 30 |
| And the learnt count | 1.8 | 23 |
| The product, with a long backlog's share at 7% | 3.3 | 23 |

In what remains, a tablet left again before it had caught up, and then the site stood still for 10 to 30 s. A node cannot know that it will not stand still for 60.

I also thought that a change heard of late made long backlogs look short, since the backlog at the change left out what had been fetched since. That is mended,
but by itself it moved neither figure. A drawn working day of 100 tablets on a noisy radio did not move either: a p99 of 0.42 s before and 0.44 s after.

## What the drawn returns found

Seeds are those of `TestDrawnReturns`. All but 310298 are now in `TestReturnsThatOnceBrokeAPromise`.

| seed | what happened | change |
| --- | --- | --- |
| 300112 | For 6 s a tablet took all its links for supply, though the fast one led to tablets behind it. The backlog grew by 12 s. | The links' rates count only while the backlog does not grow. |
| 320378 | A neighbour that had been cut off too gave it 380 packets at once, and the average took 6 s to forget them. | At first the intake is held near its last 0.4 s. |
| 300080 | A quick restart elsewhere made a long backlog short, unseen. | Every start is a change. |
| 300113 | Repairs of history were still counted when the tablet became current. The post took them for a full cut, and gave up 16% for 15 s. | They are not counted. |
| 300082 | The post resumed at a follower's links' rate, twice the cut. | A tablet reports its measured intake. |
| 310301 | At 2 packets/s offers do not wait all the time. Each gap made the post forget the tablet, so it leapt to 320 on a cut of 40. | It remembers until the ceiling lifts. |
| 320132 | The restraint took a search's guess of 149 for a cut that carried 38, and allowed 447. | A plan never raises its base. |
| 300119, 310298, 330169 | A slow backlog did not shrink, or the others paid too much for it. | See below. |

Before these changes 5 of 200 seeds failed. After them 1 of 400 fresh ones did, and in that one the backlog was cleared in time.

## A backlog must shrink in every 20 s

A tablet that is catching up gets quotas for 15% more than its intake, and what is past a quota is put off. So its prefix stands up to three blocks short of its
rank, and moves in lumps. On a slow link that is more than it gains in 20 s.

| tried | result |
| --- | --- |
| Take the 15% only from what exceeds 40 packets/s | Mends 300119. But a ring behind two links of 40 then wastes 6% of its frames, and the others get 0.845 in 330169, from 0.911. |
| From what exceeds 80 | 0.853 there. Too near the line. |
| A gain of 4% and 9 packets/s, up to 11% | Mends 310298. With the first row, 330169 gets 0.833. |
| No 15% where one slow link brings everything, and a gain of 7% and 1.5 packets/s, from 6% | Chosen. All of them pass, with 0.874 at the least. |

This is still a matter of odds near 100 packets/s, where the gain in 20 s is 170 packets and a lump can be 200.

## Readers need time too

On real processes, two tablets that were the whole cut relayed the live stream while they fetched history. They filled their gaps at about the time planned, but by then held
7,000 later updates, which their readers took at 1,350 a second on a busy machine. I first blamed the estimate of intake. The plan now allows a second
for each 2,000 updates held ahead, up to 5 s. The audit's `tablet-disks`, seed 2, went from 5.6 s behind to 0.2 s, in one run each.

## Beside the point, but found on the way

| symptom | cause |
| --- | --- |
| 13% more idle frames after the post restarted | The restart was innocent. A lone packet makes the pace read about 3, which was the line for idle, so whether it woke the mesh hung on a timer's phase. The line is now 4.5. |
| Twice the memory for ever after a catch-up | Up to 24 spare blocks were never freed. They now go after a minute. |
| Campaign seeds 5008 and 702213 | The governor began to cruise from a stale peak, at 70 on a cut of 40, and fell by 1% a second. With the window full it now falls to what is carried. |
| Seeds 5016 and 702034 | While the post had no links its capacity faded to 9, and then crept up for minutes. It now searches again. |

## What is left

- Drawn return 340096 and campaign seed 810141 miss after the stream stands still for a second or two on a full link of 40 packets/s, in a calm site. I did not find why it stops.
- Campaign seed 202703 passes, but nothing here mends its cause: the post may take in much that it cannot yet accept.
- The readers' rate is assumed, not measured.
