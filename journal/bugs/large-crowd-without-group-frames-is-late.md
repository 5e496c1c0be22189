# With no group frames, 200 tablets on one channel are 7 to 15 s late, and miss their rate
- State: open
- Kind: promise
- Case: N112
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestACrowdOfTwoHundredWithNoGroupFramesKeepsEveryPromise` and `TestNineThinRadiosWithNoGroupFramesKeepTheirRate` in `internal/lab/sim`, which skip while it shows

With no group frames, 200 tablets on one channel are 5 to 7 s late; radios of 30 packets/s are 5.2 s late, and nine of 43 get as little as 0.82.

At 89f110f the evidence was in journal/quiet-crowds.md, journal/one-queue-for-all-links.md.

It is worse than that. These are 200 simulated tablets, flat out on a channel of 863 packets/s, with group frames turned off. With them on, seed 1 keeps every promise.

| seed | share and p99 on 89f110f | now |
| --- | --- | --- |
| 0 | 0.60, 9.9 s | 0.25, 15.2 s |
| 1 | 0, 46 s | 0.73, 7.5 s |
| 2 | 0, 58 s | 0.68, 7.6 s |

Nine radios of 43 get 0.82 to 0.89 in their worst 20 s, on three seeds. Four radios of 30 get 0.85 to 0.96, and their delay was not measured.

It has no fix yet.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
