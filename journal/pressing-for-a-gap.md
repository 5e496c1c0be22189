# Pressing for a gap

## The problem

A link that cannot bring both the stream and a gap must give one of them up. The tablet used to [move its live run back](one-way-for-history.md#who-gets-a-full-link) into the gap.
That helps only if the gap can then come at the stream's rate, so the tablet had to predict it, from link rates and from a width that each search reported.
Where only some neighbours held the gap, the scheduler and the fetcher took alternate blocks.

Tracing the failing campaign seeds showed how that went wrong.

| seed | what happened |
| --- | --- |
| 5001800 | A relay stayed live because its neighbour was, and the neighbour because the relay did not offer the gap. Once both did go back, the neighbour saw the relay's new prefix before its flag, counted itself current 18,000 packets behind, and held the post to 1 packet a second. |
| 200859 | A fast link to a tablet further on was counted as supply. Its share of the blocks went to the scheduler, which no neighbour could serve. |
| 200859, varied | The run had gone back, but the head of the stream was still inside the scheduler's window. The scheduler kept the link for 25 s. |
| 8019306 | The card was read-only, so the run could not go back at all. |

## Options

| option | outcome |
| --- | --- |
| Predict better | Built first. Links were sorted into near, far and dependent, and a relay said when it would follow. It passed the kept trials, but failed 11 of 78 runs of 13 hard trials under other seeds. Each cure needed one more rule. |
| Go back on trial, and leave if the reader is no faster | Not built. Two tablets in a row would try at different times, and each would fail. |
| A bank of frames for the fetcher, filled at one in a hundred | Not built. It cures one small gap, and takes 100 s to fill again. |
| Keep the last 5 s of the stream whatever the quota | Not built. With real segments it would never act, so it would only hide the fault from the campaign. |
| **Send history first on the tablet's own links** | Chosen. |

The earlier entry ruled out priority on a link, since it would starve the relays on the way. That holds for the whole path. On the tablet's own links it takes only what history can really
use. If the narrow place is further off, history trickles, and the live stream gets the rest. So nothing is predicted, the width and the alternate blocks are gone, and history never sets a prefix back.

An order can be stuck behind the stream when the tablet starts to press. So a hurried packet takes with it all that is queued before it on that link, and no queue needs sorting.

| in updates a second, 60 to 100 s after 120 s away | going back | pressing |
| --- | --- | --- |
| The neighbour holds the gap | 293 | 296 |
| It has shed it | 296 to 298 | 294 to 296 |
| One of two equal links leads to a holder | 296 to 298 | 299 |

A trial that passes may do so by luck, so I ran each under six other seeds. Of 60 runs of ten hard trials, 32 failed before and 2 after. That includes the other changes of the same day to the
governor, the scheduler and the checker.

## Other faults that the seeds showed

- **A current tablet's next block was shed by its neighbour** (9009438, 9012264). The tablet stood for 3 s, jumped, and threw away the 1,200 packets that its scheduler held. That block is now fetched before
  the stream on every link. In 9009438 it costs 46 packets and about a second.
- **That alone made things worse where the tablet's links are the cut** (31001103). Its scheduler kept gaining mixtures of later blocks, so the post saw nothing wrong, and each block that was fetched twice
  put it further behind. Those mixtures now do not count while a block is missing, and the post waits. Of 5 runs, 4 failed before that and none after; 1 of 6 does today. With no urgent block at all none failed either, but
  9012264 then did.
- **The last block of a gap took 35 s** at one frame in a hundred (9008007, varied). The last second's worth is urgent too.
- **Filling a gap looked like a fault** (9107060, 832065). The node restarted its scheduler and dropped a few unverified packets, so its prefix fell, and the governor began its minute again.
- **The post ran free for a second after each jump,** until the reader had waited long enough to count. At 400 packets a second that is 10 s of a link of 40 (301572). The gap of a jump now counts at once,
  and the governor takes it for the same backlog.
- **A small tablet shed live packets that its waiting reader would need** (832065), since the cache held 41 s of the stream. It now holds a minute.
- **A guess at a reader's place was told to the governor** as if it were sure (8019306): 27 packets, of 800. It is now told the whole gap until the place is known.

## Rules that were taken out

| rule | without it |
| --- | --- |
| A stuck tablet asks its neighbours what they offer before it jumps | No test or kept trial fails. A needless jump is now cheap. |
| It jumps only as far as the nearest neighbour's run | The same |
| Pressing needs a long backlog, or a gap that the log has not shed | Better. A small tablet's reader got nothing for 25 s with it (301572, varied). |
| It joins the live stream where a neighbour has got to, and not at the mark | A reader behind two others is live after 4.8 s, and not 1.8 s. Put back. |

## Wrong guesses

- **I stopped the run from jumping while the tablet pressed.** Behind a far cut it then took none of the stream for 25 s, though its link had room, and all of that crossed the cut twice.
- **I took any neighbour that held the gap for one with another way to the post.** It may hang behind the tablet, and pressing then cut it off from the stream. No seed showed that; reading the
  scheduler's rule for relaying did. A tablet now holds back while a current neighbour further from the post is level with it and half a second behind.
- **I measured starvation against the post's pace alone.** When publishing stopped, the scheduler still had a backlog of its own, and kept the link.
- **I told the governor of pressing only once the tablet lagged.** On a link of 40 the post slowed to keep the lag small, so that never happened.

## What is left

With segments of 128 packets a neighbour keeps under a second of a flat-out stream, which is less than a tablet may lag. One whose links are the cut then fetches many blocks twice. Seed 32000541 gets 75% of its cut
that way, and fails 3 of 8 runs under other seeds. It failed 1 of 4 before. Seed 9012264 is of the same kind, and is not cured: it has passed and failed with small changes of timing, and 3 of its 12 runs under other seeds fail this way, as 3 did
before. Three more fail because the tablet does not win back its better link. Counting half of the mixtures, fetching after 0.05 s, and having the post wait a block sooner failed 8, 6 and 6 of 18 such runs, against 5.
Telling the chooser of the backlog changed none of them. Feeding fetched packets to the scheduler's decoder would make a missed block cost a few packets, and not 64.

When several tablets fetch through one link, each counts the live stream as its own intake. Stopping the post frees that only once, so the brake comes about a second late. One or two of six runs of 832065 under other seeds
missed `admission` by that.
