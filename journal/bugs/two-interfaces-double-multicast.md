# A datagram that came over two interfaces was published twice
- State: fixed
- Kind: wrong
- Case: `bridges/two-interfaces-double-multicast`
- Found by: an independent tester (a model)
- Test: `TestADatagramThatComesOverTwoInterfacesCountsOnce` in `internal/api/bridge/cotin`

**How it showed.** 20 events became 40 updates.

**Cause.** Each copy was taken.

**Fix.** A datagram counts as often as the one interface that has had it most, so one that is really sent again still goes again.

**Cost.** None measured.
