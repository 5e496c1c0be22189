# A CoT sender that calls again can pass its own backlog, so that units move back
- State: open
- Kind: wrong
- Case: N91
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A CoT sender that calls again can still pass its own backlog, so that units move back, if the old connection is silent for 0.7 s (25 s in mid-backlog) or brings 16 MiB more; the entry was closed because "the manual states" this, and that sentence was later deleted.

At 89f110f the evidence was in da61f5ba, 1e80e1b3; bugs/sender-passes-its-own-backlog.

It has no fix yet.
