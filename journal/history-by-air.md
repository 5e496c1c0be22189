# History by air

## The problem

[Overhearing](one-frame-for-a-crowd.md) served a crowd well until something went wrong. A sweep of 55 simulated cells with returns, jams, restarts and poor access points broke a promise in ten.
Nearly all failed in one way: tablets that lacked something asked their links, and a few copies fill a channel.

A return need cost the channel only its backlog, once. So on a channel that carries C, under a stream of S, any number of tablets can gain on the stream at C less S.

## The options

Only the last of each row was built.

| question | passed over | chosen |
| --- | --- | --- |
| How does a tablet that is behind keep the live stream? | The relay's second window. It is filled in order, so it could not also keep what is replayed for others. | Any whole block that it overhears is checked and stored. Staggered returns then cost the union of their gaps, in any order. |
| How does it ask? | A plea for each block, as before. Those were repeated while they waited, over 600 a second among 48, and then given up for copies. | One list, which others' lists suppress. The speaker's marks say what it has taken on. |
| Who goes first? | The oldest block, which starves a short backlog behind a new tablet. The newest, which can starve the new tablet. | Nearest the present, but nobody gets less than their share of copies. |
| What about cells with no group frames? | A fixed part of the channel, which nobody there can measure. | A link that brings history backs off from a queue of two frames. |

## Results

These are simulated, on 10 Mbit/s with 5% of group frames missed. Each is one run, and the two builds had different seeds. Rates are the slowest of the tablets that never left, in updates a second.

| case | before | after |
| --- | --- | --- |
| 6 of 16 are off for 8 s under 500: the worst 4 s | 176 | 432 |
| The same flat out: the next 82 s | 95, three promises broken | 761 |
| 12 of 48 are off for 25 s under 600 | 143, four broken | 601 |
| Six return at four times, one with an empty disk, under 400 | 146, two broken | 400 |
| Six return with maps open, under 500 | 166, two broken | 500 |
| A whole shelter of 24 is off for 30 s under 200 | Never current | Current in 21 s |
| 48 under 500: the worst 4 s after a jam of 6 s | 32 | 341 |
| After 3 s without group frames | 6 | 433 |
| After the post is frozen for 8 s; restarted at once | 32; 0 | 256; 130 |
| One of 16 is deaf, flat out | 13 | 483 |
| 100 flat out | 867 | 899 |
| 48 on 2 Mbit/s | 129 | 168 |

Most of the changes came together. These were measured alone.

| change | before | after |
| --- | --- | --- |
| Marks and the chooser's news stay off idle links: air without data among 100 and 200 | 8.7%, 15% | 4.8%, 7.1% |
| A new link waits 0.5 s before it measures itself: the worst 4 s of a return | 240 | 400 |
| Links start with half a share, not two: the worst 4 s after a jam | 240 | 448 |
| Speaking by the liveliest neighbour's address: the second after six die | 66 | 528 |
| A speaker with a queue tells a lower rate: p99 among 48 at twenty times the cost | 5.6 s | 2.8 s |
| A mark shows that a block's last frames were missed: p99 of 10 a second among 100 | 1.04 s | 0.50 s |

The deaf tablet had told the post that it took copies on a full channel, so the post kept to a trickle. It no longer says so while a neighbour overhears.

## What failed

- **Giving way too sharply.** A link that lost 15% for any queue left a slow channel idle for a third of the time, and a short backlog missed its minute. It now rises slowly and falls by a tenth.
- **Waiting for news to show that the air is back.** After an outage the post's window was full, so there was none. A tablet that lags now sends a short wish every few seconds.
- **Trusting a deaf speaker.** Each missed block waited for pleas and then for a wish. After one such failure a listener asks its links at once.
- **Telling the post a truer rate, and no more.** A queue of 3 s still stood at the speaker of a slow cell, since the window allows for a quiet crowd's late answers.
- **Blaming padding alone for the jam at a return.** Tablets that return together link with each other first, since the others' slots are full. They traded their tails at full speed, and drew a key of their own.
  They now take a run of group frames as a sign of a crowd, though they cannot read them.
- **Making a tablet give up an idle link for one out of its crowd.** In a row of three cells with four links between each two, one of those was sometimes never made. [The patch](lost/doors-make-room.patch) did not make it either, and we did not find why.

## The checker

`eventual` took a tablet's max-flow from its links alone, so 9,300 packets were owed within a minute of a channel of 86 a second. It now counts the cell's air, and a second reader agreed.
The kept trial `history-beside-a-trickle` passes only with that. A test asks separately that its tablet reads 80 a second from its return until it is current. It reads 89, from 79.
In its first 100 s it reads 31, from 50, since the others now get twice as much.

## What is left

- **85% of the channel, which is 935 updates a second,** is reached among 16, and not among 48 or 100. Spares take 10 to 12% of frames, where the loss is 5%. Spares that span four blocks would gain about 4%, by arithmetic.
- **Twice NORM's rate across two links** cannot be had: our frames allow 860, and it gets 465. A simulated row of cells gets 620 to 860 from 20 to 60 s. In the slow runs that were traced, a search had ended low, a link between cells was missing,
  or the post stood at three times an early rate for 20 s. The last is most likely its restraint, since a crowd's count of tablets flickers.
- **A valley of 200 with three cells of 30** keeps every promise through a bad hour at 600 packets/s. But it carries less than is offered, and its median tablet is 28 s stale. That was one run, and it has not been traced.
- **On 1 or 2 Mbit/s,** frames without data take 11 to 18% of the air. About half of that is receipts, which the post asks of distant tablets while its witnesses are late.
- **After the post restarts,** its neighbours can take 4 s to link with it again.
