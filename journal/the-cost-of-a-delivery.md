# The cost of a delivery

## The problem

On real processes at 300 updates a second, a delivery took 144 to 155 µs of a core with the emulated radio. A relay flat out takes 11. The aim was 75, with the settled p99 delay and the frames each up by a tenth at most.

**The aim was missed.** On a half-idle machine it now takes 127 µs against ab9c3f18's 141, and on an overloaded one 110 against 157. What is left is mostly the price of waking, and fewer wake-ups cost delay at every hop.

All runs are of `tidecast cluster` on a `spread` site with 1% loss, on virtual AMD EPYCs of 32 cores. Processor time and context switches are from `/proc/PID/task/*/schedstat`, and shares from `perf record -a -g`.
The same program's cost varies by a fifth with what else the machine does, so compare only within a table.

## Where the time goes

These are µs a delivery, for 48 nodes of each build side by side, on a machine with a load of 109. The new nodes had a lower priority, as any large box now gives them, and so took long naps. Their p99 over the whole run was then 1.3 s, against 0.6.

| part | ab9c3f18 | now |
| --- | --- | --- |
| Falling asleep and waking: the runtime's scheduler, its monitor and the poller | 22.0 | 9.3 |
| System calls that receive frames, send them and set the alarm | 15.0 | 9.8 |
| Taking frames in: cipher, mixtures and the marks' signatures | 19.1 | 18.3 |
| The core's step: deadlines, the packets' signatures and choosing frames | 26.7 | 19.0 |
| The reader's stream | 11.7 | 10.2 |
| The disk | 7.0 | 7.8 |
| The rest: locks, clocks, garbage and interrupts | 15.8 | 10.8 |
| **The node** | **117.3** | **85.2** |
| Of that, in system calls | 35.8 | 22.5 |
| The box: its radio, and the reader's end | 35.1 | 26.9 |
| The node's context switches | 1.23 | 0.58 |

With 24 nodes and short naps a delivery makes 4.7 system calls, against 4.1 before, since each nap sets the alarm. No function had over 6% of the time. A whole simulated delivery takes about 13 µs, partly by sharing the checks of signatures. The core alone took 46 here, where each wake-up finds the caches cold.

## The roofline

The work itself is about 12 µs: 2 for the cipher, 1.3 for hashes, 2 for mixtures, 3.3 for signatures, and 4 for system calls and copies. That is arithmetic, and **it counts no wake-up.** A loop that does nothing but wake every 4 ms takes this much each time:

| loop | µs |
| --- | --- |
| C, with `nanosleep` | 22 |
| C, with a timerfd and epoll | 26 |
| Go, with the node's alarm | 34 to 39 |
| The same, sending one datagram | 64 |
| Go, with `time.Sleep` | 73 |

A tablet that lets no frame wait over 4 ms wakes about 230 times a second, and sends at two in three of those. So on this machine its limit is about 55 µs a delivery, and 75 with the radio, even if the core ran as if its caches were warm.

## What I changed

**Naps.** After a lot of frames a tablet takes no more for 4 ms, unless a timer wakes it. Frames keep the kernel's stamps, so links are measured as before. The post does not nap, nor a tablet with few frames, a quick link or a shared channel.
Where the alarm rings late, frames wait for a core anyway, and the nap grows to 12 ms. The socket had to leave the runtime's poller, which wakes a thread for each datagram whether or not anybody waits for it.

**Small things.** A batch leaves for a reader as one TCP segment and not three, by a raw call. The emulated radio's frames no longer cost a second step.

These are 48 nodes of each build, side by side on a half-idle machine. Each figure is one run, and a row has one from each of up to three sittings.

| build | µs in all | switches | p99, s | frames |
| --- | --- | --- | --- | --- |
| Before, at 1d4f0a88 | 181, 173 | 1.52 | 0.313, 0.312 | 1.19 |
| The small things alone | 170, 168 | 1.42 | 0.317, 0.316 | 1.18 |
| Naps of 3 ms | 163 | 1.61 | 0.319 | 1.18 |
| **Naps of 4 ms** | 151, 143, 149 | 1.28 | 0.329, 0.336, 0.348 | 1.20 |
| 5 ms | 133, 139 | 1.11 | 0.339, 0.359 | 1.20 |
| 6 ms | 134 | 1.01 | 0.356 | 1.21 |
| 8 ms | 130 | 0.95 | 0.382 | 1.21 |

Against ab9c3f18 in turn, four sites ran at once, three times each. This includes the [new radio](the-air-at-800.md) and all other changes since.

| site | µs in all | of which the nodes | p99, s | frames | worst share |
| --- | --- | --- | --- | --- | --- |
| 200 nodes at 300, ab9c3f18 | 160, 139, 141 | 125, 108, 110 | 0.49, 0.48, 0.45 | 1.19 | 0.993 |
| Now | 128, 127, 128 | 107, 106, 107 | 0.50, 0.47, 0.47 | 1.21 | 0.993 |
| `spread-48` flat out, ab9c3f18 | | | 1.20, 0.96, 0.92 | 1.23 | 0.984 |
| Now | | | **1.15, 1.02, 1.15** | 1.23 | 0.989 |
| `tight-48` flat out, ab9c3f18 | | | 1.55, 1.52, 1.50 | 1.03 | 0.980 |
| Now | | | **1.60, 1.67, 1.69** | 1.03 | 0.970 |
| `mixed-48` flat out, ab9c3f18 | | | 1.38, 1.00, 0.85 | 1.28 | 0.978 |
| Now | | | 0.73, 1.23, 1.20 | 1.28 | 0.978 |

So on a machine with idle cores the nodes gained only 3%, and most of the gain is the box's. A wake-up by a timer is charged to the node, where one by a datagram was partly charged to its sender. Flat out, the median p99 is 10 to 20% higher, which only on `tight-48` is outside the old range. There one build with and without naps, side by side, differed by 6%.

One run each of 800 nodes for 36 s took 113 µs without naps, 106 with them and 113 with naps of up to 20 ms. They were 0.9, 1.5 and 0.7 s stale, so those runs rank nothing. A machine that full wakes its nodes late, which is a nap too.

## What failed

| option | result |
| --- | --- |
| [Nap only while the links that a node feeds are busy](lost/naps-by-the-links-slack.patch) | In simulation, 11% fewer wake-ups for 4% more p99. Plain naps of 4 ms gave 22% for 8%, which is the same trade with less code. |
| [Stop napping where few frames gather](lost/naps-only-where-they-gather.patch) | 161 and 167 µs against 149. On `tight-48` naps gain only 3%, and this gained nothing. |
| [Huge pages](lost/huge-pages-for-a-node.patch) for the program and its heap | 9% on an overloaded machine, and 1% on a half-idle one, for 11 MB more memory. |

I had guessed that goroutines' hand-offs, spinning threads and disk jobs were the waste. The node had been rid of those before: with naps, three quarters of its switches are its one thread waiting for frames or its alarm.

## Flat out on one machine

Since ab9c3f18, a feed with subjects had become about 30% slower, and updates of 1 KB a tenth. `BenchmarkSubjects` is new, and has 400,000 positions under 20,000 subjects. These are seconds of the post's time in one profile each, on a busy machine.

| cause | fix | before | after |
| --- | --- | --- | --- |
| A post that lagged its press decoded its own pages, and then dropped them as older than its table | It reads a page's head first | 3.7 | 0.1 |
| Extra pages had a quarter of the packets. They are compressed and such a feed is not, so that was more entries than updates | An entry for three updates at most | 4.4 | 2.3 |
| The book's coder looked in maps, and parsed the clock for each update | An open table, and the clock once a packet | 19 µs an update | 11 |

A new tablet still has the state of such a feed in 2 s. For 1 KB, the post has a new search of each body for ended calls, which is 2% of its time, and tablets collected more garbage. A delivery is no longer copied behind its label, which was the largest source of that.

| updates a second, in turn on an idle machine | ab9c3f18 | now |
| --- | --- | --- |
| `Mesh/bytes=1024` | 25,400; 21,200; 30,900 | 27,400; 26,500; 24,100 |
| `Subjects` | 49,500; 44,700; 44,400 | **39,500; 34,000; 44,500** |

The first is level, within a range too wide to show a tenth. The second is still 12% behind. The post's table now takes in every update on the loop that runs the press, where ab9c3f18 let it fall behind without bound.

## What stands in the way

- **The delay.** From 4 ms to 6, each millisecond of nap saves about 5% and adds about 2.5% to the p99. Longer naps need that delay won back elsewhere, as from the wait for a round.
- **Cold caches.** The core's work probably costs two or three times what it does when warm, and is spread over hundreds of functions.
- **The simulator does not nap,** so its delays are a little lower than real ones, and no kept trial covers naps.
- 300 programs that each wait for an answer still get rounds back to back. The press cannot tell them from one program that sends again at once, which a least gap between rounds would slow.
