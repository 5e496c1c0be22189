# The export of a stopped node whose card took no writes is short, and says nothing

- State: open
- Kind: wrong
- Case: what is left of `remains/export-of-a-stopped-node-with-a-failing-card-is-short`
- Found by: a tester (a model)
- Test: `test/open/remains/export-from-a-failed-card-is-short.py`

**How it shows.** A tablet delivered 200 updates from memory. After it had stopped, its export had none of them, and both commands exited 0.

**Cause.** Only the running node knows what its disk lacks, and it cannot write that down.

**Mended in part.** [A clean stop now exits 1](export-of-a-stopped-node-with-a-failing-card-is-short.md), and says why. Whoever exports later may never see that, and a power cut says nothing.

**What a cure needs.** An export of a stopped node would say up to when it goes, and not pass for the whole stream.
