# 6,000 real processes fell to 2% of their cut after a takeover, and the fix has been tried on only 300
- State: open
- Kind: promise
- Case: N34
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

The only run on 6,000 real processes collapsed to 2% of its cut after a takeover, and the likely cause was checked on 300 only. It is in no count of open bugs.

At 89f110f the evidence was in journal/six-thousand-real-processes.md.

It has no fix yet.
