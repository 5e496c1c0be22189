# The cost of a visit

## The problem

[The first attempt](a-quicker-simulator.md) left a valley of 6,000 about one and a half times sooner than cc24e33, for an aim of three. Updates of 100 bytes
were also [slower flat out](work-by-the-round.md) than they had been, for no known reason.

## Where the time goes

A window is 4.5 ms, so a worker visits each node 222 times a second, for three or four frames. Each visit needs some 500 lines of memory that have left the cache,
and the rows of a block besides. A straight line through two stretches of a whole valley gives 5 µs of one thread for each frame, and 3.7 ms for each node in each second,
whatever its frames. The second part is half of the run. It is the visits, the scans, and the checking, storing and reading of each packet.

Thirty-two small runs side by side took 8 to 10 µs a frame before these changes, their posts included, against 16 in the valley. Three times sooner needs about 7.
So it needs both: next to no wait for memory, and fewer instructions. Those are spread thinly. But for mixing and hashing, no function has 3% of them.

## What each change gained

These are processor times of runs side by side on a busy machine, once each, so take 3% as noise. None changed a byte of the records of eleven runs, with faults, cells and reports.

| change | gain | kept |
| --- | --- | --- |
| A port with data does not work out when a bare frame is due; the outbox keeps its usual messages; a node's blocks share one working row | −6% at 60 nodes | Yes |
| Readers unpack in place, and keep the packet's own bytes; cuts and sightings are in slices, not maps | −2% at 60 nodes, −8% on the start of 800. With the row above, −11% at 200 | Yes |
| Fetch ahead by a plan of each type's busy fields, with cursors in rings (`sim/busy.go`), not all that lies one pointer deep | −12% at 200 nodes. At 600, no fetching at all costs 38% more | Yes |
| More cursors, and one worker uses outboxes too | −1% | Yes |
| Workers only read each other's outboxes, take shards with a scan first, and share each second's sample | Not measured alone. Workers now wait 5 to 9% of a window, unless the host takes a core away | Yes |
| Write only the columns of a row that change | −1% | Yes |
| Fetch twice as much at a time, or at more places | −2 to +4% | No |
| Profile-guided build | −5% | No: it compiles every package again, for each test that builds the program |

## The outcome

On a quiet machine of 32 cores, in turns. The valley of 6,000 has its stories squeezed into 48 s, and the new side has other changes too, such as trades of links.

| | cc24e33 | now |
| --- | --- | --- |
| The valley, in seconds | 138, 114, 111 | 75, 73, 72 |
| Its frames, in millions | 93 | 124 |
| Its processor seconds | 1,885, 1,688, 1,654 | 2,110, 2,103, 2,086 |
| Its memory, in GB | 11.2, 10.6, 12.1 | 11.2, 10.6, 10.0 |
| The real post at 600 packets/s, in µs each, over 10 s | 184, 233, 251 | 140, 134, 134 |
| A real relay | 35, 55, 57 | 33, 30, 30 |
| 64 waiting publishers, in updates a second | 5,644, 5,014, 4,624 | 7,513, 7,759, 7,551 |
| 100 bytes flat out, in thousands | 177, 176, 163 | 182, 196, 172 |

So that valley is 1.6 times sooner, or 2.1 for each frame, and the aim of three is missed again. The post takes 0.58 and a relay 0.55, which both miss the half.
One whole valley took 452 s and 12.7 GB for 1,076 million frames, where it had taken 474 s for 955 million. Workers stood still for about 40 s of that, in a run whose host took cores away.
A valley of 6,000 with 2,694 cut off for 30 s took 9.8 GB, on eight workers.

## Short updates

The post's time in the kernel had risen by half. A train takes only datagrams of one length, and packets of short updates differ by up to nine bytes, so a train had under two.
A link that is flat out now pads a frame by up to 16 bytes, to the length of those before it. That is at most 1.4% of a full frame. The post also hashes a packet once, not twice.
Together they gave 110 and 123 thousand updates a second on a busy machine, against 87 and 106.

## Wrong guesses, and what was only weighed

- I thought that half of the steps were timers, which could be spared. They are 6%.
- I expected rewriting the hottest functions to spare a third of the instructions. It spared 13%.
- Remembering the parties' deadlines between steps would gain about 2%, and any call that forgot to say so would lose a wake-up.
- Shorter stand-in payloads would still take two lines a row, since the header takes most of one.
