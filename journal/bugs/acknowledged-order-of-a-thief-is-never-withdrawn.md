# A crew that had acknowledged a thief's order was never warned
- State: fixed
- Kind: security
- Case: `tablet/acknowledged-order-of-a-thief-is-never-withdrawn`
- Found by: a tester
- Test: `TestAThiefsOrderSoundsAsWithdrawnThoughItWasAcknowledged` in `internal/api/livemap`

The map sought verdicts only for alerts that still sounded. It now judges every alert of a branch, and one that is withdrawn goes back into the panel.
