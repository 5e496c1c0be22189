# A slow line lost the end of a batch's answer
- State: fixed
- Kind: promise
- Case: `programs/batch-answer-is-cut-on-a-slow-line`
- Found by: a tester (a model)
- Test: `TestASteadyClientGetsAllOfALongAnswer`

**How it showed.** At 100 kbit/s, curl got 11,320 of 16,384 outcomes.

**Cause.** The whole answer of 2 MB had one deadline of 30 s.

**Fix.** The connection judges every answer by its progress, as for [the steady reader](steady-reader-never-gets-the-state.md).

**What it cost.** A slow client keeps its batch's memory for as long as it keeps reading.
