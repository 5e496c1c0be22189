# One flipped bit kept the rest of a block off a stick
- State: fixed
- Kind: promise
- Case: `branches/flipped-bit-costs-a-block-on-a-stick`
- Found by: an independent tester (a model)
- Test: `TestAFlippedBitCostsAnExportNothing` in `internal/host/stick`

142 of 200 stranded updates came back by a stick, and all 200 by radio.

**Cause.** Only a shelf mended a flipped bit. A tablet that has not heard of the new term has its branch in its log.

**Fix.** Every log now [mends a bit where the signature then holds](one-flipped-bit-loses-a-block-of-readings.md), also when it is only read. After worse damage, a copy goes on with
the next batch of the block, and the export fails. Mending from the checksum alone was the finder's hint, but a wrong guess would then have been printed as an update.
