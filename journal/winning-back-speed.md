# Where real processes had slowed

## The problem

Against the second release, five nodes on loopback carried fewer small updates, bulk publishing over HTTP seemed a third slower, and an idle node woke 16.6 times a second, where 15 is the limit.
The two builds ran in turn on an idle machine, three times each. The figures are medians, with ranges.

| | second release | before | after |
| --- | --- | --- | --- |
| 100-byte updates a second, in thousands | 192 (161 to 198) | 141 (138 to 146) | 171 (167 to 178) |
| 1 KB lines a second over HTTP, in thousands | 38 (23 to 45) | 29 (24 to 32) | 32 (28 to 35) |
| An idle tablet's wake-ups a second | 13.5 | 16.5 | 13.9 |
| The worst tablet at 300 updates a second, in % of a core | 2.4 (2.4 to 2.8) | 2.4 (2.3 to 2.5) | 2.5 (2.3 to 2.5) |
| The post, likewise | 7.4 (7.4 to 7.9) | 8.3 (8.1 to 9.1) | 8.8 (8.6 to 9.3) |

Three later runs, without the release beside them, gave 167,000, 34,000, 13.7, 2.3% and 8.3%. So the last two rows move by a few tenths from one sitting to the next.

## The limits

A small update passes three stages, each on one thread. These are their costs in a profile of a million.

| stage | before | after | allows, a second |
| --- | --- | --- | --- |
| The publisher reads the answer | 4.3 µs | 0.3 µs | No longer a limit |
| The post's handler writes it | 1.8 µs | 0.2 µs | No longer a limit |
| The post's loop | 5.4 µs | 3.3 µs | 300,000 |

The first profile was taken on a more crowded machine, which flatters every row, and is all of the last: I did not change the loop's work. Once under way, the mesh now carries 180,000 to 220,000 a second.
Over a fifth of the loop's time goes on looking in maps, chiefly the waiting room's names, which is the next thing to try.

## What I changed

- **Acceptances are written and read by hand.** `encoding/json` took longer over an answer than the mesh over its update. A fuzz test holds the bytes to what the library writes. This is most of the gain.
- **A paused stream goes on when its last offer is accepted.** In 2 starts of 12 the post sent nothing for 0.9 s with 47,000 updates waiting. The governor's window had shut for a moment, so a refusal had asked for
  a pause of a second. None of six runs afterwards was that slow, which is too few to show much.
- **The log looks for changes when the links beat.** Its own timer and its question to the disk cost three wake-ups a second. It now asks about free space every ten seconds.

## A wrong guess

I took the HTTP figure for a cost of CPU, and made the search for line ends faster. It changed nothing that I could measure. A trace of the post's pace showed why: that benchmark lasts 3 s, and half of it is the
governor's start. In steps of 0.3 s it admits about 0, 2,000, 10,000, 11,000, 25,000 and 44,000 packets a second, and then whatever it first guessed of the links, from 29,000 to 55,000. Both builds range over a
factor of two. I left the start alone, since it is what keeps a cable behind a shaper from being flooded, and it costs a LAN one second.

## Not won back

The post takes a tenth to a fifth more than it did. Its profile is flat: 24% syncs and the files around them, 10% the runtime's monitor that they wake, 13% reading requests, and 7% sockets. It now also saves its mark before it answers.
Writing a value's two copies in one call made no difference that showed.
