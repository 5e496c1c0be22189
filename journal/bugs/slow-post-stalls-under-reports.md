# A post with a slow disk and many waiting reports stalled for minutes, and the fix has not been tried on that
- State: open
- Kind: hang
- Case: N108
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A post with a slow disk and many waiting reports accepted almost nothing for minutes in two runs of three; the "likely cause" was mended, and "the stall itself has not been run again".

At 89f110f the evidence was in bugs/refused-reports-hold-up-the-post.

It has no fix yet.
