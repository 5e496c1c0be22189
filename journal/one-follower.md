# One follower for the map and ATAK

## The problem

The two shared only the choice of the next step of history. Each had its own live reader, readers of orders, list of gaps, retry of holes and watch. So faults were found twice: both exited at a busy node, and both showed an old picture first.

## The options

| Option | Why not, or what it cost |
| --- | --- |
| One watch and one reader of orders, and nothing else | Updates with no subject, which is all of an old log, would never be shown. Nor does the state keep a removal, which a client needs if it still has that marker. |
| `cot-out`'s way to leap: start a reader at the latest whenever the node is 15 s stale | It does not leap when the node is current and the reader is slow, and it has nothing to save. |
| **The map's way: leap by the node's status, and keep the gaps as data** | Chosen. The saved form is unchanged. |

`backfill.Follower` now has all five readers. A picture gives it six small methods and a node four.
The map still parses events and `cot-out` binary frames, so the follower is generic in the update and takes cursors as text.

One difference is real. The page asks for the map, so nobody sees a value that is replaced a millisecond later. `cot-out` pushes each change, and an old alarm would sound.
So `PassesOn` has a step of history, and orders that come together, added from the newest back, and the state only once it is exact.

The watch of all subjects runs only after a leap. A standing one would parse each update twice, and give a restarted map the whole state that it has saved.
Crews' subjects do have a standing watch in each program, since only the state knows their order.

## Figures

From its start until a client has every unit's latest event, on seven real nodes and a busy machine. The runs alternated.

| History, with no subjects | The fourth release | Now |
| --- | --- | --- |
| 1,000 events of 100 units | 0.12, 0.09, 0.12 s | 0.09, 0.08, 0.07 s |
| 100,000 of 20,000 | 1.35, 1.21, 1.33 s | 1.44, 1.60, 1.84 s |

On a quieter machine the larger took 1.24, 0.92 and 1.09 s just before this change, and 1.13, 1.16 and 1.11 s with it.
