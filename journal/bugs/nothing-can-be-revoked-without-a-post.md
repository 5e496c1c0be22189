# With the acting post revoked and no folder left on the key stick, nothing can be revoked until a takeover
- State: open
- Kind: security
- Case: N117
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

With every folder moved off the key stick and the acting post revoked, not even a stolen tablet can be revoked until a takeover or `site spare`.

At 89f110f the evidence was in bugs/last-spare-is-revoked-if-its-folder-was-moved, "Cost".

It has no fix yet.
