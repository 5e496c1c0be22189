# A tablet that was off for seconds stalls its whole crowd
- State: fixed
- Kind: promise
- Case: none
- Found by: an independent tester (a model)
- Test: `TestACrowdKeepsItsRateWhileTabletsThatWereOffCatchUp`, `TestHistoryThatManyLackCostsTheChannelOnce` and `TestAShiftReturnsToACrowdThatIsFlatOut` in `internal/lab/sim`

**How it shows.** Sixteen real tablets overhear 250 updates a second on a channel of 5 Mbit/s, which carries about 400. One is killed, and started again after 8 s. From 2 s later, the slowest of the others reads
18 a second for 14 s. A pause or an emptied disk does much the same. Publishers wait, and nothing is lost. Under 10 updates a second nobody is slowed.

The simulator shows it too, under 500 a second in a cell of 863. The table has the others' worst 4 s in the 20 s after the return, on three seeds.

| tablets that return | updates a second | with replays behind news |
| --- | --- | --- |
| 1 | 1.5, 240, 290 | 271, 240, 290 |
| 6 | 64, 16, 16 | 71, 32, 159 |

Flat out, with six returning, seed 2 breaks `eventual` and `admission`: they still lack over 12,000 packets 82 s after their return.

**Cause.** A tablet that was over 128 blocks behind took all its history as copies, and the live stream too, since it threw away what it overheard outside its window. The speaker gave way to those copies.
New links also measured themselves with padding. Putting replays behind news, the table's last column, mended neither.

**Fix.** [History goes by air](../history-by-air.md), once for all who lack it, and behind the stream.
