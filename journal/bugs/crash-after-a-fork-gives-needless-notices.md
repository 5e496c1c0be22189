# A tablet that crashes within 4 s of a fork gives needless `branch` notices
- State: open
- Kind: wrong
- Case: N103
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A tablet that crashes within 4 s of a forced fork gives needless `branch` notices until the old post is heard.

At 89f110f the evidence was in bugs/reader-that-began-with-no-number-misses-a-notice, "Cost".

It has no fix yet.
