# An older order hides its acknowledgement
- State: fixed
- Kind: wrong
- Case: `crews/older-order-hides-its-acknowledgement`, N55
- Found by: a tester (a model), on real processes
- Test: `TestTheAcknowledgementOfAnOldOrderIsConfirmedAndOutlastsARestart` in `internal/node`

A tablet told only of the orders in the call. So the 17th latest order's list stayed as it had been, and was shown as a fact.

A tablet now sends each acknowledgement until a post has saved it, asked or not. One that was not asked for costs 17 bytes: see [the design](../saving-acknowledgements.md).
