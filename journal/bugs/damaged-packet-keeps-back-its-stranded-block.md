# One damaged packet kept back the rest of its stranded block
- State: fixed
- Kind: loss
- Case: `leads/damaged-packet-keeps-back-its-stranded-block`, K2
- Found by: an independent tester (a model)
- Test: `TestADamagedStrandedPacketCostsOnlyItsBatch` in `internal/protocol/ledger`, `TestEachBatchAfterAMissingPacketVerifiesWithoutIt` in `internal/base/packet`, `TestAFalseBatchIsNotTakenForTheSakeOfALaterOne` in `internal/protocol/ledger`

**How it showed.** Of 50 stranded orders the sixth was overwritten on the only holder. The 44 after it were whole, and never came back.

**Cause.** Each signature covered its whole block so far.

**Fix.** In [version 8](../packets-that-stand-alone.md) each batch is signed apart, and the post takes every batch that verifies. All 49 come back. The rest of the damaged batch still cannot be proven, nor can what its publishers compressed against it.

**A mistake on the way.** Nodes must now check every signature. My first form checked those on newly arrived packets. A forger who mended the front of a batch whose signed end was already held would then have gone unchecked. I saw that before it landed, and the third test is for it.

**Cost.** A tablet with no reader checks up to 30 more signatures a second. A block of lone updates takes 64 checks in place of one.
