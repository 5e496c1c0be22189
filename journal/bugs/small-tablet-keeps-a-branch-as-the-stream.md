# A small tablet handed out a branch's old segments as the stream
- State: fixed
- Kind: wrong
- Case: `storage/small-tablet-keeps-a-branch-as-the-stream`
- Found by: an independent tester (a model)
- Test: `TestATabletThatHasLostItsFactsStrandsTheSegmentsBelowThoseItShed` in `internal/protocol/ledger`

**How it showed.** A tablet that had lost its facts joined the other side of a split. Its reader got `west3-899` as update 50,152, where the post had `east-50051`.

**Cause.** With no record of its own term, the tablet searches its log backwards for the fork. The search stopped at the newest segment that it had shed, though tablets keep older ones as their share.

**Fix.** It searches down to packet 0.

**Cost.** That one start reads the old segments too.
