# With no group frames, 200 tablets on one channel are 5 to 7 s late
- State: open
- Kind: promise
- Case: N112
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestNineThinRadiosWithNoGroupFramesKeepTheirRate` in `internal/lab/sim`, which skips while it shows

With no group frames, 200 tablets on one channel are 5 to 7 s late; radios of 30 packets/s are 5.2 s late, and nine of 43 get as little as 0.82.

At 89f110f the evidence was in journal/quiet-crowds.md, journal/one-queue-for-all-links.md.

One simulated run did not show it: 200 tablets, flat out for 90 s on a `radio.channel` of 863 packets/s with a queue of 100, kept every promise on seed 1. That run did not turn group frames off explicitly.

The test shows only the nine radios of 43, which get 0.82 in their worst 20 s on seed 1. Four radios of 30 got 0.85 to 0.96 on three seeds. Their delay was not measured.

It has no fix yet.
