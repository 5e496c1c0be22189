# Reading the disks

## The problem

`eventual` is owed wherever a copy is in reach. The checker inferred copies from deliveries and receipts, and erred both ways.

- With no post, one update that *might* be elsewhere excused all later ones. So did any fork, even for the winning term's updates.
- A disk that had lost a file was still counted on, so [two seeds were blamed](bugs/checker-counts-on-a-removed-file.md) for updates that nobody had.
- The campaign patched over the second with [an excuse of its own](bugs/K37.md). One lost block waived `eventual`, `rate` and `delay` for the whole trial, and a replay of the same trial gave another verdict.

## Options

| Option | Why not, or what it gave |
| --- | --- |
| Widen the campaign's excuse to runs with no warning | It ends the false blame, and waives three promises in more trials. |
| Read the disks at the end, and owe only what is found | A node that deleted its copy for no reason would excuse itself. |
| Record only what faults take | A tablet may have fetched the update again, or may hold what it never delivered. Both stay in doubt. |
| **Both** | Chosen. A copy counts if it is found, or if the node had it and no fault or checked deletion accounts for its absence. |

A disk that is sound and whose reader is current is not read, since it counts in full anyway. So a run with no damage pays nothing.

The unit is the block of 64 packets, which is what a hole may cost. A block that is damaged on every disk in reach is excused, even where the damage falls on different packets.

## Readers that go on

A reader that waits at a real hole shows nothing about what lies beyond it. In the campaign it now goes on from the cursor that its node offers, once the last fault is 10 s old. To go on at once would skip what
a returning tablet is about to bring, and no check could then tell a true notice from a false one.

With their load kept up for 125 s, trials 41001000 and 43003473 have readers that skip a hole, and keep all six promises.

## A large update

An update that needs over 5 s at the cut is allowed that time. The checker allowed the time at 85% of the cut. Taken to the letter the promise cannot be kept, since the last packet must still travel and be marked.
These are updates of 1 MB:

| Site | Time at the cut | Taken | Allowed before | Allowed now |
| --- | --- | --- | --- | --- |
| A line of 150 packets/s | 6.51 s | 6.64 s | 7.66 s | 7.04 s |
| The same, with 5% loss | 6.85 s | 7.08 s | 8.06 s | 7.38 s |
| Two bridges of 60 and 40 | 9.77 s | 10.10 s | 11.49 s | 10.30 s |
| One link of 40 | 24.41 s | 24.51 s | 28.72 s | 24.95 s |

The limit is the time at the cut, the floor and 0.5 s. A feed's last photo in a window has the same, where it had 2 s.

## A reader from the latest

Its place was in no record, so it could start anywhere, and could stay silent unless publishing went on for 30 s after the last fault. The place is now recorded, and the simulator's drain waits for this reader too.
