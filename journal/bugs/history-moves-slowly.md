# A relay can move a reader onto a full link, and scarce history spreads at 12 packets/s over lossy links
- State: open
- Kind: promise
- Case: N111
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestScarceHistoryFillsAnIdlePathWhoseResendsAreSlow` in `internal/protocol/ledger/fetch` (skips while it shows)

A relay can still move a reader's lane onto a full link (by reading the code), and copies of scarce history still come at about 12 packets/s where resends add over 0.4 s.

At 89f110f the evidence was in bugs/lane-is-moved-to-a-full-link, bugs/share-moves-slowly-over-lossy-links.

The test holds every parcel up for 0.45 s on one idle link of 200 packets/s. Scarce history then comes at 19 packets/s. With 0.6 s, no whole block comes in 10 s, while a reader gets 166 a second.

The first half has no test, since no run has shown it. No fix has been tried for either.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
