# Learning a link's rate, and keeping its queue empty

[A later design](a-filter-for-link-rates.md) replaced this one.

## The problem

Quotas need each link's goodput to about 1%. The radio never says it, and queues 32 frames, which is 0.8 s on a slow link. A frame
chosen that early is chosen from stale backlogs.

## Options

| option | verdict |
| --- | --- |
| A window clocked by acks | Not built. It needs an ack for every frame or two, and each ack costs a frame of battery. |
| Probing cycles on the delivery rate, as BBR has | Not built. Each cycle adds a queue and then idles the link, on links that are the cut. |
| Model the radio's queue, and correct the model from arrival times in acks | Built. |

The sender keeps 2.5 ms and a little more than the jitter in the queue. If it has the rate too low, acks show an empty queue, the model
is reset, and it sends a little faster. So it probes with no phase for it. A node that is woken late [keeps more](late-wake-ups.md).

## Figures

`go test ./internal/protocol/link -v`, flat out for 20 s of virtual time:

| rate | loss, jitter | link used | wait in the queue | goodput learnt, and true |
| --- | --- | --- | --- | --- |
| 40 | 1%, 2 ms | 0.999 | 3.6 ms | 39.8, 39.6 |
| 400 | 5%, 5 ms | 0.999 | 5.1 ms | 379.8, 380.0 |
| 400 | 10%, 20 ms | 0.996 | 7.7 ms | 355.5, 360.0 |
| 5,000 | 10%, 20 ms | 0.999 | 4.4 ms | 4,567, 4,500 |

## What failed

- With one average over 1.5 s, reset only by a 6% surprise, a rise from 40 to 60 was still read as 56 five seconds later. There are now
  three spans, and the shortest takes over when the queue runs dry.
- The ack's bitmap covered the 49 frames before the highest. At 5,000 a second with 20 ms of jitter all of those were merely late, the
  older ones were called lost, and goodput read 1,977 of 4,500. The bitmap now starts behind the late ones.
- I let a receiver ignore gaps before its first frame, so that the handshake would not count as loss. That acknowledged frames that never
  came, and their messages with them. The test of fates caught it.
- Acknowledging every message within 40 ms put an idle link at 5.6 frames a second, both ways together. Messages that can wait now let
  their ack wait too.
- On a link that never went idle, the queue crept from 4 ms to 68 ms in five minutes, and further with drifting clocks. The link emptied
  its queue every 4 s to see the quickest trip again, but an ack times only the newest frame, which had queued. It now stays empty for two acks.

## A rate that falls tenfold

When four full links fell from 400 to 40, one simulated tablet was left with every radio's queue full for good: a round trip of 820 ms, and 66% of its cut.
My test had missed it, because its radio had no limit and its acks never queued behind data. A trace of a link that is busy both ways showed the steps.

1. Acks wait in the other direction's queue, so about 200 frames leave before the sender knows. The radio keeps 32.
2. The dropped frames counted as having crossed, so the rate leapt from 41 back to 255 and the queue filled again.
3. They also counted as queued, which silenced the sender for seconds, and as lost, which lowered the goodput.

A queue that outlasts two periods of the quickest trip would then pass for it. I did not catch that step in a trace, but a test that plants such a queue showed that nothing emptied it.

| Change | Why |
| --- | --- |
| Behind a long queue, only frames that arrived count for the rate, and none for the loss. | Steps 2 and 3 |
| A link sends a frame every 250 ms, whatever the model says. | Only an ack can show that the queue is not there. |
| A span that is slower than its queue explains is ignored. | With the first change alone, idle time after the drops took the rate down to 5. |
| If the quickest trip has grown, the link pauses for that long. | It empties a hidden queue, and costs a real change of path one pause. |

My first version of the third change ignored frames that had waited much less than expected. A rate put too low looks just like that, so it stuck at 6 on a link of 400.
Falls and rises of 2 to 10 times now settle within 5 s on 60 seeds each; the test keeps 8. On four 48-node sites the mean share moved by 0.002 at most.
