# A packet was mended wrongly, and delivered
- State: fixed
- Kind: wrong
- Case: `leads/wrongly-mended-packet-is-delivered`
- Found by: an independent tester (a model)
- Test: `TestAFlippedBitIsMendedOnlyIfItIsVouchedFor` in `internal/protocol/store`

**How it showed.** A tablet delivered an update with other bytes than the post had signed.

**Cause.** About one heavy damage in 400,000 looks to the checksum like one flipped bit. A branch mended it, and it went back into the log with no check.

**Fix.** The store gives out no mended packet unless the signature holds, in a log or in a tail that is being moved. So no caller has to remember to check.
