# After mixed faults, one simulated site got 73% of its cut of 111. The cause is not known
- State: open
- Kind: promise
- Case: none
- Found by: a tester (a model), on b07c86f4
- Test: `test/open/links/one-trial-misses-its-rate.py`

It is campaign seed 2305843009220294410, one of 1,500 new ones. It is not traced.

It passes with [the rules for mass returns](../mass-returns.md), but no tablet catches up in it, so that is chance. In the trace the post falls to 87 at each queue in a crowd that has no group frames, and then needs 20 s to climb back to the cut.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
