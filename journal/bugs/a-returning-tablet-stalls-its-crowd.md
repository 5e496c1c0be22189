# A tablet that was off for seconds stalls its whole crowd
- State: open
- Kind: promise
- Case: none
- Found by: an independent tester (a model)
- Test: `TestACrowdKeepsItsRateWhileTabletsThatWereOffCatchUp` in `internal/lab/sim`; `TestAWholeOldBlockGoesAheadOfNewsOnlyIfTheCrowdLacksIt` in `internal/protocol/overhear` for what is fixed

**How it shows.** Sixteen real tablets overhear 250 updates a second on a channel of 5 Mbit/s, which carries about 400. One is killed, and started again after 8 s. From 2 s later, the slowest of the others reads
18 a second for 14 s. A pause or an emptied disk does much the same. Publishers wait, and nothing is lost. Under 10 updates a second nobody is slowed.

The simulator shows it too, under 500 a second in a cell of 863. The table has the others' worst 4 s in the 20 s after the return, on three seeds.

| tablets that return | updates a second | with replays behind news |
| --- | --- | --- |
| 1 | 1.5, 240, 290 | 271, 240, 290 |
| 6 | 64, 16, 16 | 71, 32, 159 |

Flat out, with six returning, seed 2 breaks `eventual` and `admission`: they still lack over 12,000 packets 82 s after their return.

**Cause.** Only partly traced. The tablet pleads for six whole blocks at a time. The speaker said the oldest block first, so those *replays* went ahead of all news, and it showed them to the governor as its queue.
That is not all: real nodes also stalled, less deeply, before listeners pleaded for long gaps. Most likely the rest is the copies that the tablet asks of its links, to which the speaker's pace gives way.

**Fix so far.** Replays of a block that most of the speaker's neighbours hold go after news, with at least one frame in eight. That is the table's last column. On real nodes the 18 a second became 193. It changes nothing where six return under a full load.

**Left to try.** Let copies for a tablet that is catching up give way to the speaker. [A slow channel](catching-up-crowds-a-slow-channel.md) needs much the same.
