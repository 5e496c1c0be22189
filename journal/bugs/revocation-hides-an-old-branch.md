# On an upgraded site, a revocation can end the warning of a missing branch, and let `export` pass
- State: open
- Kind: loss
- Case: N99
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

On an upgraded site, a revocation ends the warning of an earlier release's branch, and lets `export` pass, where its honest holder was itself revoked or wiped.

At 89f110f the evidence was in bugs/revoked-liars-claim-keeps-export-failing, "Cost".

It has no fix yet.
