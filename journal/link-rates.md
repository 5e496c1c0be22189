# Learning a link's rate, and keeping its queue empty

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

`go test ./internal/link -v`, flat out for 20 s of virtual time:

| rate | loss, jitter | link used | wait in the queue | goodput learnt, and true |
| --- | --- | --- | --- | --- |
| 40 | 1%, 2 ms | 1.000 | 3.8 ms | 39.8, 39.6 |
| 400 | 5%, 5 ms | 1.000 | 6.1 ms | 380.4, 380.0 |
| 400 | 10%, 20 ms | 0.998 | 8.7 ms | 355.5, 360.0 |
| 5,000 | 10%, 20 ms | 1.000 | 8.9 ms | 4,347, 4,500 |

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
