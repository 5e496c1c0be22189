# A revoked post's key can undo its terms after an earlier release's revocation, or after 64 rulings
- State: open
- Kind: security
- Case: N92
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A revoked post's key can still undo its terms if the revocation is an earlier release's, or if that key has signed over 64 rulings and declarations.

At 89f110f the evidence was in 0030d3b0; bugs/revoked-post-undoes-a-term-with-no-heir, "Cost".

It has no fix yet.
