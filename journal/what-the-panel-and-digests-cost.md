# What the panel, digests and labels cost

cc24e33 and 9b1dfd4 were timed in turn, three runs each, on an idle machine with 32 cores. The command was
`go test -run - -benchtime 1x -bench 'Mesh|Waiters' ./test/system/speed`. The figures are updates a second, in the order of the runs.

| case | cc24e33 | 9b1dfd4 |
| --- | --- | --- |
| Flat out, 100 bytes | 166,739; 163,527; 172,837 | 146,556; 127,566; 156,644 |
| Flat out, 1 KB | 28,216; 32,043; 33,703 | 29,661; 30,820; 31,991 |
| 1 program that waits for each answer | 380; 354; 400 | 386; 423; 426 |
| 3 such programs | 607; 648; 675 | 613; 627; 620 |
| 8 | 1,483; 1,589; 1,634 | 1,477; 1,496; 1,599 |
| 64 | 4,627; 4,743; 5,973 | 4,652; 4,630; 5,593 |

Acceptance is within the earlier range, or above it. Short updates flat out are 12% slower at the median, and the whole benchmark takes 7% more processor time.
The changes were not timed apart, so which of them costs that is not known.
