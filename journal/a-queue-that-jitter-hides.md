# A queue that jitter hides

## The problem

The [filter](a-filter-for-link-rates.md) keeps a radio full by watching its queue in the frames' delays. At 5,000 frames a second the radio's 32 places last 6.4 ms. With 20 ms of
jitter, a full queue and an empty one differ by about one deviation, and the filter could not tell them apart.

It then took dropped frames for the radio's own loss, which fits any rate that is too high. Of ten seeds, one read the rate rightly, two read it 30% out, and seven read it 3 to 40 times too high and dropped 71 to 93% of
their frames. The first meter had passed that test, but over a rig with an endless queue. A milder row, with 10 ms of jitter, passed only because nothing counted its drops: they were 19 to 69% on five seeds of ten.

## Options

Each ran on 16 to 60 seeds at 5,000 frames a second, with 20 ms of jitter and 10% loss. A seed fails if the rate is 10% out at 3 s, or if from 5 s the link is under 98% busy or the goodput is ever 4% out.

| option | seeds that fail | why |
| --- | --- | --- |
| The filter as it was | 9 of 10 | |
| Rest for 50 spaced frames, to learn the delay of an empty queue, and let the air time wander seven times as fast | 8 of 20 | It holds a right rate with no drops. But a base that is 3 ms out still locks it into overflow, and starts took seconds. |
| The same, starting from a rate that is surely too low | 11 of 16 | An empty queue is only 2 ms from the one that is aimed at, so it climbed by 10% a second. |
| Take only the quickest frame of each ack | Not built | Its bias depends on how many frames the ack times, and on the jitter's shape. |
| Count the loss only just after a rest | Not built | 26 frames in 4 s tell too little. |
| **Compare the last frame of each burst with the first of the next** | 2 of 40, each for a moment's goodput | Chosen. |

My wrong guess was that the filter had the information and only lacked tuning. It has, at 0.3 ms in a tenth of a second, but every error in the base is as large as the signal. Drops are a far louder sign.

Slowing on loss had failed before, since a lossy radio looks the same. The place in a burst parts the two. A radio loses any frame alike, and a fade takes two neighbours together. A full queue drops the last frames
of a burst, and has always made room for the first of the next. So each burst of eight moves the air time up if only its last frame was lost, down if only the next was, and a little down always.

It needs no delays and no estimate of the loss. The price is a queue that stays full, at 6 ms, and 1.6% of frames dropped. So it is used only where the jitter's deviation is over ten frames of air time.
No radio of the sweep of sites comes near that.

## Deep queues

A link with as much jitter and a deep queue drops nothing, and this rule alone would fill it. So 32 arrivals in a row that waited behind 64 frames hand the link back to the filter.
These are 24 seeds behind a shaper of 40 Mbit/s.

| on handing back | seeds that fail | mean wait |
| --- | --- | --- |
| Never taken from the filter | 0 | 0.7 ms |
| The filter starts afresh | 6, stuck low | 0.8 ms |
| It keeps a longer queue | 1 | 7.7 ms |
| **Both** | 0 | 8.2 ms |

A fall from 5,000 frames a second to 400 looks the same, and is the filter's too. When heavy loss kept such a link here, it slowed over seconds, and all 12 seeds ended far too low. Now none does.

## Cables on a busy machine

The first version asked only for jitter. Five real nodes on loopback, on a loaded machine, have 1 to 5 ms of it at 10,000 frames a second, and some link was paced in bursts of eight in all six runs. So a link must
also lose 3% of its last 500 frames. None was in five further runs.

That loss must be counted raw. The usual figure leaves out frames that may have been dropped, and with it 28 seeds of 40 failed on a radio that loses nothing itself. Now 2 do, by being slow to start.

## What is left

- At 9,000 frames a second with 10 ms of jitter, 1 seed of 40 still fails, from 10 of 10.
- Behind a shaper of 70 Mbit/s with 20 ms of jitter, 7 seeds of 24 fail, as 10 did before. The mean wait there rose from 5 to 22 ms.
- Such a link learns its rate only while it is kept busy. At a fifth of its load it reads about half, where it had read 0.9 to 1.6 times the truth.
