# Halving a tablet's CPU, and an idle node's wake-ups

## The problem

The worst tablet of `BenchmarkCost` was to take half the CPU of the first release, and an idle node to wake at most 15 times a second, not 55.
The benchmark now counts wake-ups, as voluntary switches of all threads, and `BenchmarkIdle` does the same with nothing to carry. The machine's load was 50 to 70 throughout,
so only runs made side by side or in turn are compared.

## Idle

The floor with four links is 10: eight heartbeats heard and two sent. A trace of system calls showed the rest.

| cause | change |
| --- | --- |
| Each link kept its own heartbeat timer | All beat on multiples of 500 ms of the node's clock. |
| Greetings went at another moment, and woke each peer again | They go on whole seconds, in the same call as a heartbeat. |
| A ticker asked five times a second whether the node needed more threads, and each tick woke the runtime's monitor too | The loop says when it is busy. |
| The link chooser's tick had its own phase | It is on multiples of 250 ms. |
| The post reviewed its pace ten times a second | Not while it is idle. |

The first three together took a tablet from 56 to about 20, and the last two took it to 13.6 and the post to 13.4. CPU fell from 0.28% of a core to 0.14%.
Longer heartbeats were not tried, since several timeouts rest on two a second.

## At 300 updates a second

Every tablet of that mesh is a witness. In each round, about 11 a second, it checks a batch, syncs the log, syncs the mark and feeds its reader. Batching in rounds had already brought it to
0.81 of the release. Its profile then was 23% disk calls, 19% the monitor thread and the hand-overs that it causes, 11% the poller, 13% sockets, 7% signatures and 5% the reader.

Each change was then left out alone, in three runs side by side. One run differs from the next by about 0.1.

| build | worst tablet, % of a core | wake-ups a second |
| --- | --- | --- |
| The first release | 4.42 | 659 |
| All changes | 2.41 | 277 |
| Without 2 ms of timer slack | 2.72 | 426 |
| Without reports that wait for another wake-up | 2.46 | 286 |
| Without trusting the post's own link for its marks | 2.42 | 263 |
| Without opening files as non-blocking, which spares four calls | 2.33 | 268 |

- **Timer slack** is the one clear gain. The monitor polls every 20 µs through any system call, and hands the processor to another thread. With slack it sleeps through a quick sync.
  A thread inherits its slack, and the monitor starts before `main`, so the program executes itself once. [I had left this out before](cheap-wake-ups.md). A slow sync now holds up relaying by up to 4 ms;
  a ring of real processes still kept its fullest links 99.9% busy, and came within a point of the simulator.
- **Sharing wake-ups** gave 2.95 to 2.63 when it went in, and **trusting the post's link** 2.92 to 2.68. Neither stands out above. The second removes a signature check that is 3% of the profile, so both stay.
- **Non-blocking opens** showed nothing in either the runs or the profile, and went.

Run in turn, the release took 4.2 to 4.7% and this 2.4 to 2.5%. That is 0.55, and misses the half.

## Is the timer slack still worth executing the program twice?

It is an odd thing for a program to do, and [fewer rounds](filling-packets.md) had since removed many of the syncs that it helps with. So I measured it again, meaning to delete it if
it gained little. The two builds ran side by side on a busy x86 machine. No ARM tablet was to be had.

| | without | with | gain |
| --- | --- | --- | --- |
| `BenchmarkCost`, mean of four runs: the worst tablet, in % of a core | 1.42 | 1.28 | 9% |
| Its wake-ups a second | 201 | 138 | 31% |
| The post, in % of a core | 6.4 | 5.8 | 9% |
| `cluster` with 24 nodes at 300 packets/s for 40 s, mean of three runs: CPU seconds in all | 46.1 | 44.1 | 4% |

The build with slack won every pair. For the emulator the gain is little. For a tablet it is a third of its wake-ups, which is what its battery goes on, for 33 lines. So it stays.
`TimerSlackNSec=` in the service would do the same with no code, but only for nodes that systemd starts, and those are not the tablets that run Android.

## What is left

About 60% of what remains comes once a round: two syncs at 25%, the monitor at 9%, signatures, the reader, and the frames for receipts and marks. The rest is three batches of data a round, and reports.

| option | gain | why not |
| --- | --- | --- |
| Rounds 135 ms apart, not 75 | 15%, measured once | Up to 60 ms more delay for every tablet of the site |
| Keep files open between jobs | About 5%, by the profile | A log that was deleted under the node would still take syncs, and the node would vouch for it. |
| Skip the check of batches that came straight from the post | About 5% | The ledger does not know which link a packet came by. |
| Asynchronous syncs in the kernel | Not tried | It would move much of the cost out of the process's account, and not off the battery. |
