# Lengths on the air seemed to show what two publishers share, in 3 runs of 5
- State: open
- Kind: security
- Case: N126
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

The case of lengths on the air between two publishers failed 3 runs of 5, and was put down to its use of a mean.

At 89f110f the evidence was in journal/auditing-from-outside.md.

It has no fix yet.
