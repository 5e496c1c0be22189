# The first working version, and what changed after it

The tag `first-working` is 69605f6: the first commit at which the whole path ran and the tests and the linter both passed. The promises were
first kept, with the uncoded [classes](classes-scheduler.md), at e04026b. The coded scheduler was built alongside, so it is already the default
at the tag, and `--policy classes` is the fairer picture of where the design started.

At the tag, `cluster` on `small` kept all six promises on 24 real processes (share 0.994, p99 0.28 s). `sim` ran the 122 s of `steady` in 76 s on
16 cores of a busy AMD EPYC, in 0.76 GB.

## Share of the cut and p99

Simulated, seed 1, in the worst 20 s. 800 nodes, but for `small` (24) and `levee` (200). Every `coded` run kept all six promises.

| scenario | goal | `classes`, at 7081cd7 or before | `coded`, at the tag | `coded`, at ccab191 | `coded`, at f7043e0 |
| --- | --- | --- | --- | --- | --- |
| small | | 0.997, 0.19 s | 0.996, 0.27 s | 0.993, 0.27 s | 0.996, 0.25 s |
| steady | 0.99, 0.6 s | 0.996, 0.49 s | 0.995, 0.45 s | 0.990, 0.47 s | 0.994, 0.48 s |
| slow-link | 0.99, 0.6 s | 0.995, 0.58 s | 0.995, 0.57 s | 0.994, 0.57 s | 0.995, 0.57 s |
| steady-max | 0.95, 2.5 s | 0.970, 1.33 s | | 0.977, 1.10 s | 0.986, 0.83 s |
| mixed | 0.95, 2.5 s | 0.961, 1.57 s | | 0.990, 1.47 s | 0.989, 0.97 s |
| bridges | 0.95, 2.5 s | 0.776, 1.31 s | 0.961, 1.79 s | 0.952, 1.75 s | 0.952, 1.88 s |
| tight | 0.95, 2.5 s | 0.49, 1.1 s | 0.960, 1.57 s | 0.960, 1.57 s | 0.960, 1.33 s |
| levee | 0.95, 3 s | 0.35, 7.8 s | 0.950, 2.70 s | 0.950, 2.63 s | 0.970, 2.57 s |
| churn, during churn | 0.95, 5 s | 0.970, 2.52 s | | 0.999, 1.99 s | 0.998, 2.09 s |
| churn-bridges, during churn | 0.90 | | 0.968, 4.50 s | 0.936, 4.66 s | 0.981, 3.98 s |
| faults | | 0.995, 0.48 s | | 0.992, 0.45 s | 0.990, 0.58 s |
| flood-site-max | | 0.854, 1.76 s | | 0.949, 1.44 s | 0.957, 1.64 s |

`bridges` and `churn-bridges` in the tag's column ran a few commits before it, with the same scheduler and admission. With seed 2 at ccab191, `bridges`
and `tight` gave the same shares and `levee` gave 0.940. With seeds 2 and 3 at f7043e0, `bridges` gave 0.943 and 0.952, `tight` 0.960 twice, `levee` 0.970 twice
and `steady` 0.995 and 0.994.

`steady` wasted 11% of its data frames at the tag, 9% at ccab191 and 7% at f7043e0, for 1.45, 1.41 and 1.35 frames a delivery. `classes` wastes none, for 1.35.

## What the later work bought

Up to ccab191, not rate on these scenarios. [Steering by queues](queues-at-links.md) then gave two points on `levee`, four under churn, and a third less delay where
the cut is a node's own links. Mostly the work bought the cases that the table does not have:

| case | at or near the tag | at ccab191 or just before |
| --- | --- | --- |
| A load that leaps past a narrow cut | Three promises broken, share 0.74 to 0.81 | All kept, 0.93 |
| The queue on a link that is busy for five minutes | 68 ms and growing | 1 to 6 ms |
| A long stranded branch | Recovered in 536 s | 163 s |

Each is in [admission](admission.md), [link rates](link-rates.md) or [the audit](auditing-from-outside.md).

## A real tablet's cost

`go test ./test/system/speed -bench Cost -benchtime 1x`, five nodes on UDP at 300 packets/s, three runs of each in turn on an idle machine. The worst tablet used
3.15 to 3.36% of a core at the tag and 3.13 to 3.33% at ccab191, in 23 MB. That is no change: the [work on wake-ups](cheap-wake-ups.md) came before the tag.
