# A relay can move a reader onto a full link, and scarce history spreads at 12 packets/s over lossy links
- State: open
- Kind: promise
- Case: N111
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A relay can still move a reader's lane onto a full link (by reading the code), and copies of scarce history still come at about 12 packets/s where resends add over 0.4 s.

At 89f110f the evidence was in bugs/lane-is-moved-to-a-full-link, bugs/share-moves-slowly-over-lossy-links.

It has no fix yet.
