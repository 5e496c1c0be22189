# A device that was enrolled again took over on its thief's promotion
- State: fixed
- Kind: security
- Case: `operator/re-enrolled-spare-takes-over-by-itself`
- Found by: an independent tester (a model)
- Test: `TestASpareOnAThiefsDiskDoesNotRecallTheThiefsPromotion` in `internal/protocol/ledger`

**How it showed.** A stolen spare was got back, given new keys as a spare, and started with its log. Nobody promoted it. At the next restart of a post that had been promoted earlier, it took over, and orders failed.

**Cause.** The node recalled the saved promotion before it [dropped the other member's record](re-enrolled-spare-lets-in-its-thief.md), and the promotion stayed in memory.

**Fix.** It goes with the record. That alone was not enough: a node that has heard of its own revocation drops its ballot, and then nothing shows whose the record was. So a revoked node forgets its promotion at once.
The test has both.

**Cost.** None.
