# Three drawn sites under a tide of load break `delay`
- State: open
- Kind: promise
- Case: N114
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/lossy-loops-are-late-or-slow.py`

Two sites newly break `delay` on the performance page and have no script (`bridges-far-1000-tide-reboots`, `levee-lossy-1002-tide-fades`), `ring-lossy-1000-tide-fades` has a p99 of "never", and the worst small site fell from 0.825 to 0.81; there is also 8% slower bulk publishing and 6 MB more a tablet.

At 89f110f the evidence was in performance.md.

They are of a kind with [the lossy loops](K27.md). On `chords-lossy-1001-tide-fades` the window is full through each high tide, and the plan stays near 200 for a cut of 247, since fades keep showing a shortfall.
[The mended search](search-takes-its-own-jam-for-the-cut.md) did not help: 2 of 5 seeds pass, from 1. The first two sites above have not been traced.

**[The ideal scheme](../the-ideal-scheme.md#the-figures)** is 1.7 s late on the chords, and 7.5 s on the ring, so it misses there too. On the first two sites it is 1.2 s late, with the reboots left out, and 1.4 s.
