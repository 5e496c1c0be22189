# Under churn an SOS took 11.7 s to reach 48 tablets, and routine reports up to 55 s
- State: open
- Kind: promise
- Case: N113
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/reports-are-late-under-churn.py`

On seed 5402 of `reports-48`, the slowest SOS took 9.5 s and 11.7 s to reach the tablets in two builds, and reports had a p99 of 27 to 30 s. At 6,000 tablets that was 55 s.

**Where the time goes.** In the first, eleven of the twelve SOS are on a disk of the stream within 0.4 s, and the last within 2.6 s. The rest is the way back out, while churn cuts 38 tablets off for up to 5 s at a time.
The median routine report takes 1.2 s. Their tail has not been traced.
