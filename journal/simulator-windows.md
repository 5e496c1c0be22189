# Stepping nodes in parallel without losing the seed

## The problem

Everything else is tuned in the simulator, so 800 nodes must run faster than real time. That is about 350,000 frames in each
virtual second, and a failure must replay exactly on any number of cores.

## The choice

No message reaches another node sooner than the latency plus the shortest air time: 4.5 ms by default. Inside a window that long,
nodes cannot affect each other at all. So there is no event queue for the mesh, nor one for each shard, which had been the plan.
Each node has a short sorted inbox and one timer, and runs through its whole window while its state is in the cache.

- The order of a node's inputs is (time, sender), so it does not matter which core ran whom. Workers can then steal nodes from each
  other freely, and determinism needs no care in the scheduler.
- What more than one node reads changes only between windows: the world, beacons, and where to look for evidence.
- A window starts at the earliest waiting event, so idle time costs nothing.
- With one worker there are no goroutines or outboxes, which is how the campaign runs.

I built no other engine, so there is no loser to compare.

## Where the time goes

I expected queues and frame copies to matter, and pooled frames from the start. In a profile of 10,000 nodes, inboxes, outboxes
and the air together came to about 6% of the CPU, readers to 3% and the collector to 1%. The rest is the nodes' own code. Much of
that seems to be cache misses, since one-line getters stand high in the profile: a node is touched once a window, for two or three
frames. A longer lookahead would help, and the radio's rules do not allow one. So I left the engine alone.

A second look, at 14 s of two 800-node sites flat out, found one large cost and a flat rest. Mixing was 30% of the CPU, and no
other function had 4%. A frame cost about 6 µs among 800 nodes and 4 µs among 48. The same binary varied by 10% between cores and
by 40% with the machine's other load, so the rows marked * shared one core with their baseline. The records never changed.

| tried | CPU on `tight` | kept |
| --- | --- | --- |
| Huge pages for the heap* | −10% in user time, and 0.5 to 1 s more in the kernel at the start | Yes |
| One GFNI loop over all rows, a column at a time* | −8% | No |
| The same, a row at a time* | 2% less again, and a full-size relay takes 1.5 µs, against 2.5 by columns and 3.2 with the library | Yes |
| Both that were kept* | −21% | |
| Coefficients first, and the payload only for a gain, with the library | +15%, since it doubles the calls | No |
| Prefetching rows; the working row on the stack; visiting nodes in alternate directions | No gain, or a loss within the noise | No |
| Profile-guided build | −5%, within the noise, and a profile to keep fresh | No |

In small meshes the cost is signatures instead: signing and checking are 39% of a campaign, even with each check remembered. I kept
them real, because forged and replayed frames are among the faults.

[A later entry](a-quicker-simulator.md) takes this up again at 6,000 nodes.
