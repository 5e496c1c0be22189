# With no group frames, 200 tablets on one channel are 5 to 7 s late
- State: open
- Kind: promise
- Case: N112
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

With no group frames, 200 tablets on one channel are 5 to 7 s late; radios of 30 packets/s are 5.2 s late, and nine of 43 get as little as 0.82.

At 89f110f the evidence was in journal/quiet-crowds.md, journal/one-queue-for-all-links.md.

It has no fix yet.
