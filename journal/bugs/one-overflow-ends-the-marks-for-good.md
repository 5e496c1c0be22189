# One overflow at a broker ended the marks for good
- State: fixed
- Kind: wrong
- Case: `brokers/one-overflow-ends-the-marks-for-good`
- Found by: a tester (a model)
- Test: `TestALongGapEndsNoMarks`

**How it showed.** A mosquitto once dropped 40,000 readings. A later power cut repeated 20 of 20 with no mark.

**Cause.** The gap passed for a broker that uses ids again. That was saved for ever, and turned the watch for a return off.

**Fix.** At such a broker all that waited is marked, since its ids show nothing. The trial messages of a later connection clear the belief.

**What it cost.** A broker that does use ids again has its backlog marked at each connection.
