# An MQTT reading is marked unless it is shown to be new

## The problem

A reading passed for new unless one of three detectors objected, and a tester (a model) got past each: 40,000 repeats with no mark, marks that ended for good, and retained orders that rang again. A marked copy still replaced a newer value.

## The design

One function judges each packet id against the bookmark (`numbering.go`).

- A connection that resumes at the next id is trusted. Any other step is both a gap and a return, since ids come round.
- The bookmark counts all the ids that the session has used. A broker cannot go back further, so a young session can rule a return out.
- Otherwise all is marked until the queue has been seen empty, or a trial message has come through it, or as many ids have passed as can be repeats.

Marking is cheap, and withholding a subject is not: a new reading without one would leave the state stale. So that needs evidence (`sightings.go`). The copy's id must have brought the same bytes before, and so must every doubted id before it.
A restart recovers that memory from the spools, which keep settled records too, and from [a file that is written before any is removed](bugs/shared-power-cut-puts-an-old-reading-on-show.md). Retained messages have a small file.

## Options

| Option | Result |
| --- | --- |
| Mark after any gap | mosquitto leaves gaps of its own. Where the count of ids was unknown, 2 of 300 stories that should have had no mark had some, 148 in one. The bookmark now allows for those gaps. |
| Give no doubted copy a subject | Not built. The readings that sensors send as the broker comes back are in the same backlog, and a slow gauge's would be missing from the state for its whole period. |
| Take a gap before a repeated delivery for another folder's doing | False marks in 3 of 300 stories. It was taken out. |
| Give no repeated retained reading a subject | Not built. A device that retains "online" would be "offline" for good after one message that is not retained. Orders lost theirs at first, and [that was as wrong](bugs/retained-order-given-again-leaves-the-state.md). |

## A wrong guess

An answer to a ping with no delivery before it seemed to show an empty queue. At QoS 2 a broker's window can be full of releases, and 1 story in 300 then repeated 10 readings unmarked. A release now counts as a delivery. 600 stories of each of 13 kinds pass.

## What is left

- A return by an exact multiple of 65,535 ids is seen only if the bridge remembers the first reading, and that differs from the last.
- After a restart on a disk that was full or failing, the bridge remembers only the spools that it still had. An older copy may then take its subject, marked.

## When a reading is confirmed

On the broker's machine a reading is confirmed once it is synced there, and not once the mesh has it. To wait would be no safer. This follows from the limits, and was not measured.

| Fault while the mesh is down | Confirm once synced | Confirm once accepted |
| --- | --- | --- |
| The machine is lost | All that waited is lost | The same, since the broker's queue is on that machine too |
| Its power is cut | Only what the bridge had yet to read | Also all beyond the broker's window that came since its last save |
| The broker has its default queue | Nothing | All beyond the window and 1,000 more |

The window is at most 32,767, which 300 readings a second fill in 109 s. The sensor's confirmation is the broker's, so nothing that the bridge does can put a second disk before that.
With the bridge on another machine there are two disks, and there it does wait.
