# Under churn an SOS took 11.7 s to reach 48 tablets, and routine reports up to 55 s
- State: open
- Kind: promise
- Case: N113
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

An SOS took 8.7 s to reach 48 tablets under churn (11.7 s when the shipped scenario is replayed on that seed), and routine reports have a p99 of 17 to 33 s there and 55 s at 6,000; no check bounds either.

At 89f110f the evidence was in performance.md, "Reports"; journal/crews-answer.md.

It has no fix yet.
