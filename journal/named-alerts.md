# Alerts and chat are named by their content

## The problem

A post's `cot-in` and a spare's may hear the same event. The second gave the first three seconds, looked in the stream, and then published it. So a slow alert came twice, an alert that only the second
heard was three seconds late, and it took its unit's withheld positions along, which doubled them.

## The choice

Every bridge offers such an event at once, as the only update of a publisher that is named after its hash. The post takes it once. The timers for urgent events are gone. Routine events keep theirs, since a publisher for each would end their compression.

A bare hash was not enough, for three reasons.

| Trouble | Options | Chosen |
| --- | --- | --- |
| Each bridge stamps an event with its arrival, so the bytes differ. | With no stamp, a cancellation that waited in a dead post's bridge could be ordered only by its sender's clock. With a stamp always, a split still repeats the event. | A chat message's own time is its stamp, if that is within 2 s and it is alone of its uid. For an alert that [gave one clock two votes](bugs/one-slow-clock-lets-a-deletion-end-a-later-alarm.md). Otherwise the post refuses the second copy and names the first, which the bridge reads. |
| An alarm may be raised again in the same bytes, by a sender with no clock or a stopped one. | Leaving those to the timers would have kept the timers. | The name counts the sendings. If the update under it is from before this one was heard, the bridge tries the next name. Only a time within ten minutes of the bridge's shows that equal bytes are one event. |
| An alert now passes a position that another bridge is still sending. | Waiting for the position is what held alerts up. | Readers let the clocks decide for a routine event that is under a second behind an urgent one. |

Each offer says that it is new, so a post that lacks old history takes it. A repeat from inside that hole is better than a held alarm.

## What it gained and cost

Real processes on a busy machine, one run of each:

| | timers | a request for each event | a named stream |
| --- | --- | --- | --- |
| Positions doubled by a second bridge's alerts, in an overload | 10 of 10 (as first reported) | 0 | 0 |
| Copies of an alert, and of a chat message, that both sides of a split heard | 2 | 1 | 1 |
| A burst of 500 alerts, on loopback | 0.15 s | 0.68 s | 0.29 s |
| A burst of 500 chat messages | 0.13 s | 3.8 s | 0.20 s |
| 100 chat messages, on links of 100 packets/s under a load of 600 | 1.8 s | 74 s | 1.0 s |

I first sent each event as a request of its own, and a room's messages one after another, since separate publishers have no order. That looked tolerable on loopback, but a round of acceptance takes 0.7 s in an overload.
So a publishing stream may now be *named*: each update brings its own publisher's name, and all wait in one queue at the post. That took about 25 lines, and nothing on the wire or the disk.
The first design is [kept as a patch](lost/a-request-for-each-alert.patch) on ee47108d. The bridge has grown by about 250 lines, where I had expected it to shrink.

Two bridges have a queue each. So chat messages that both offer within one wait at the post may change places.

**Wrong turns.** I first left the stamp off a fresh event, and added it once the event had waited a second. A load with the post killed and paused then gave 2 of 5,535 events twice. From the code, a retry differed from
the offer that the old post had logged, so the rescue took them for two updates. The bytes are now fixed as the event is heard.

I also judged an event's time from its saved bytes. But the bridge fills in a missing time, so every untimed alarm looked dated, and its repeats were dropped. The test with three kinds of clock caught it.
