# A photo that two holders had between them never came back
- State: fixed
- Kind: loss
- Case: `branches/photo-across-two-holders-never-comes-back`, `branches/old-settlement-hides-a-branch`
- Found by: an independent tester (a model)
- Test: `TestAnUpdateAcrossTwoHoldersComesBackWhicheverIsFirst` in `internal/protocol/ledger/rescue`, `TestRandomHoldersOfLargeUpdatesLoseNoneAndEndUpEmpty` in `internal/protocol/ledger`

**How it showed.** Each of two holders lacked a different block of a photo. It came back only if they returned together, and not if the post restarted between them.

**Cause.** A holder stopped claiming what was settled, though it held the end of an update that the post had passed over. Settlements also outlived their term, while the packets that the post had fetched did not.

**Fix.** The end of an update that cannot be read is never settled, and a settlement counts only in its own term. Both came with [settling by rounds](../settling-by-rounds.md). The cases passed, so I wrote a random test of the whole kind. It fails if settlements outlast their term, and it found [two](rescue-forgets-a-settled-start.md) [more](holder-counts-what-is-back.md) faults.

**Cost.** After a restart of the post, whatever holders still have is fetched once more.
