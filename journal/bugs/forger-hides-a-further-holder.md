# A member that serves forged history can keep a tablet from an honest holder that is further away
- State: open
- Kind: hang
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAForgerBeyondARelayIsPassedOver` in `internal/protocol/ledger/fetch`, which skips while this shows

A tablet gives up a lane that brings a false block. But it has one lane for each neighbour, and a relay always leads to its nearest holder. So if every way to an honest holder passes a relay that is nearer the forger, the reader waits until that member is revoked.
It takes a stolen tablet with a changed program, and nothing false is delivered.

**Left to try.** The tablet could pass its complaint along the lane, and each relay then lead another way for a minute. No fix has been built.
