# A crew with two ways in fetches a part of its history over both, and the site misses `rate`
- State: open
- Kind: promise
- Case: its test
- Found by: a developer (a model), with [drawn returns](../what-the-governor-may-believe.md)
- Test: `test/open/links/crew-fetches-its-history-twice.py`

**How it shows.** Three tablets return together behind two links of 60, and a reader of the newest updates makes them jump. They then gain 90 packets a second, and hold the post to 65% of the cut. About one drawn return in twenty fails like this, and one broke `admission`.

**Cause.** The gap comes by the fetcher, in plain packets. Each tablet at a way in chooses for itself which to order there. By reading, nothing keeps both from choosing the same ones. The copies have not been counted.

**Why it is open.** [Fresher lanes](lane-to-a-tablet-that-catches-up-runs-dry.md) help only where one tablet is ahead. The crew must agree on who orders what, or history must travel as mixtures. Filling each block from both ends [gave 70%](../nearest-first.md#a-crew-with-two-ways-in), and was not kept.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
