# When an MQTT reading is confirmed

## The problem

On the broker's machine the bridge confirmed a reading as soon as its spool had it. So [the loss of its folder](bugs/readings-are-confirmed-on-one-disk.md) lost all that waited for the mesh, though the broker had survived.
From another machine it confirms only what the mesh has accepted. Could that be the rule everywhere, with no loss at the broker?

## The options

The post was off, a sensor sent 1,000 or 50,000 readings, and the bridge was killed. Then either its folder was deleted, or the broker was killed before its next save. These are the readings lost, in one run each with mosquitto 2.0.20.

| Confirm | Folder, 1,000 | Folder, 50,000 | Broker, 1,000 | Broker, 50,000 |
| --- | --- | --- | --- | --- |
| Once it is saved, as before | 1,000 | 50,000 | 0 | 0 |
| Once it is accepted | 0 | 0 | 0 | 17,233 |
| **Once it is accepted, or saved and in the way** | 0 | 19,281 | 0 | 0 |

So the answer is no. A broker sends at most 32,767 readings that are unconfirmed. The rest stay in its memory, and a power cut takes those since its last save, which is up to 10 s of them.
mosquitto 2.0.11 keeps to no window, so there the second option lost none. After a lost folder, all that the broker still had came marked `may_repeat`.

The third option won, since a power cut is an ordinary fault and it loses nothing there. It never leaves the broker's memory as the only copy, and otherwise keeps two copies where it can. A saved reading is in the way if:

| It | Or else |
| --- | --- |
| Is older than the newest 30,719, or 64 MiB | The window would fill, or the broker's memory. |
| Has been passed by one that the mesh has accepted | MQTT confirms in order. Two photos held up the confirmations of 200 published readings, and a second bridge repeated them all. |
| Waits as the bridge is told to stop | A bridge for another broker may take the folder up and publish it. In two tests the first broker then sent it all again. |

## Wrong guesses

- **The overflow is the only exception.** The other two were found by tests that then repeated readings, marked.
- **The bookmark can go on saying that any reading may have been confirmed.** At a broker that allows no trial messages, each kill then repeated what waited. It now says so only once one has been.

## What it costs

- The broker holds up to 64 MiB more for each queue during an outage.
- What waits during an outage can come twice, marked, in the ways that it can from another machine: two breaks in a row, or a second bridge that takes over.
- No rule helps if the machine itself is lost. A broker on another machine than the bridge does.
