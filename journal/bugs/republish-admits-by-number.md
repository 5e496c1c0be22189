# `republish` admits some updates by number, so a thief with a changed program can swap them
- State: open
- Kind: security
- Case: N93
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

`republish` still admits by number, and not by content, an update whose only copy another term has recovered, and all under an earlier release's ruling, so a thief with a changed program may swap it.

At 89f110f the evidence was in 0030d3b0; bugs/thief-signs-again-what-a-spare-admitted, "Cost".

It has no fix yet.
