# Batches and rounds

## The problem

Three timers spared signatures and syncs: 15 ms between the post's batches, 50 ms between a witness's checks and 70 ms between
marks. All three applied once the stream was "crowded", which meant that a batch had followed an unconfirmed one.

- Two programs that each POST and wait made it crowded. They got 29 updates a second between them, where one alone got 257 on the
  same busy machine.
- The timers ran apart, so their delays added up, and their syncs still came 67 and 34 times a second.
- An update got its packet when it was admitted, so 100 bytes took a slot of 1,156: 29 GB of log a day.

## The floors

A slot is 1.13 bytes for each byte of a 1 KB update. A tablet that syncs every 2 s writes 1.19, and has nothing to gain. For the rest:

| on journalled ext4 | device bytes |
| --- | --- |
| A sync of a file that has grown: the last page again, and a journal commit of the inode, bitmap and group | about 29 KB |
| The same into room set aside with `fallocate`: only the inode is in the commit | about 16 KB |
| A sync of a value that is overwritten in place | 4 KB |

So a witness with R rounds a second writes 1.13 + R × 20 / 307, and must stay under 13 rounds to be under 2. The log cannot grow
by less than 2.6 GB a day at 300 × 100 bytes.

My first measure was the kernel's count of each process's writes. It gave the old code 3.8 and 1.9, and said that there was no
problem. No process is charged for the journal, and the machine's own disk had none. On a loop device each, the figures were 8.2 and 3.8.

## The design

The post alone keeps time. It makes a *batch* every 33 ms, and flags every third as prompt, which starts a *round*: witnesses verify
and sync at once, and the post marks as soon as two have. A batch that no round follows is synced after 132 ms.

A publisher that waits for its answer makes its batch prompt, and the batch leaves as soon as the one before is confirmed. Waiters
thus share rounds back to back, and the only wait that sharing adds is less than one round trip. That is why two never get less
than one. The pipeline tells a waiter from a stream by whether it sends while it has updates open.

The last packet stays open until its batch leaves, and later small updates go into it without asking admission again.

| step | post | neighbour | log at 100 bytes |
| --- | --- | --- | --- |
| Before | 8.19 | 3.76 | 29.4 GB a day |
| Batches of 30 ms, rounds of 90, the open packet | 4.44 | 2.53 | 4.6 |
| A block's end no longer causes a sync of its own | 4.53 | 2.32 | |
| Room set aside 1 MiB ahead | 3.21 | 1.88 | |
| Batches of 33 ms, rounds of 99 | 2.82 | 1.76 | 3.3 |

These leave out a stream's first second, in which it still counts as a waiter. `BenchmarkWear` has it in, and reads 0.15 higher. I
took that for a fault at the witness, and wrote a second rule against it, which gained 0.04 at most and is gone.

One to 64 waiters got 257, 29, 43, 114 and 911 a second at 1, 2, 3, 8 and 64; now 317, 391, 560, 1,313 and 5,814, under
the same governor. A far tablet
checks 28 signatures a second in place of 42, but that is 0.1% of a core. A witness's CPU fell from 4.5% to 2.8%, a far tablet's
from 1.8% to 1.5%. The p99 delay on `steady` rose from 0.48 to 0.50 s with batches of 30 ms.

## What lost

| option | why not |
| --- | --- |
| Batches of 45 ms or more and no flag | The first update of a batch waits for the batch, and then for its last packet to cross each link: about 50 ms more. By arithmetic only. |
| Releasing packets often and signing seldom | A stream that stops leaves packets with no signature to follow, unless the last is always held back. |
| Hurrying while few updates are open | Any threshold has a number of waiters at which one more makes the total fall. |
| Writing zeros ahead, so that a sync needs no journal | It doubles the data: 2.6 at a witness. |
| Receipts that take the next frame, in place of within 50 ms | No gain to be seen on ten sites with the far radio: median p99 2.9 s against 3.1, worst 4.3 against 3.8. |
| Rounds of 120 ms | 0.562 s on `steady` against 0.545 (under a draft of the next scheduler), for flash that was within its target. |

## Slow disks and late answers

With a sync of 400 ms, a node's log and its state take turns on one disk. A sync that was queued behind the other missed all that
came meanwhile, and the lazy save and the scrub each took a turn too. The post and witnesses now give the disk one job at a time.

Each extra sync idles the links for as long, and two that meet the same packets add up. So a save of the index takes three turns,
not four, at a time that has nothing to do with segments, and the next segment's file is made half a segment early. On that scenario the
two took p99 from 5.5 s to 4.0 and then 3.3. Spreading a save's syncs far apart made it worse (up to 4.9 s): each could then meet a
segment's end. Running the log's and the state's syncs side by side would halve the waits in the simulator, but only by assuming that
a slow card can do two at once.

Admission stopped when a batch was 5 s unconfirmed, and refusals began at 6 s. Both now count from the measured trip, as round a long
loop 4 s is usual. The window went from 8 MiB (4 in the simulator) to 16 for the same reason.

I did not ask the nodes that decode first for receipts. In a loop those are half a lap away, so their receipts arrive about when
the post's neighbours finish, and those neighbours could deliver no sooner anyway.
