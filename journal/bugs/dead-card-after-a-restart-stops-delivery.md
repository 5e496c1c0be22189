# A tablet with a dead card stopped delivering, and starved its neighbour
- State: fixed
- Kind: hang
- Case: `storage/dead-card-after-a-restart-stops-delivery`, `storage/relay-with-a-dead-card-starves-a-late-tablet`
- Found by: an independent tester (a model)
- Test: `TestATabletWhoseCardDiesGoesOnDelivering` in `internal/protocol/ledger`

**How it showed.** A tablet whose card died delivered none of the next 500 updates. A late tablet behind such a relay got none of 3,000.

**Cause.** Packets in a file that could not be opened still counted as held. So the start of the newest block was never fetched again, and the relay went on promising history that it could not send.

**Fix.** They are lost as soon as a read fails, and the usual repair follows. Neither case needed a rule of its own.
