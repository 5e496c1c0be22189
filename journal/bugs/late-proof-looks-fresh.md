# A proof that was held up on its way looks fresh
- State: fixed
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestAProofThatWasHeldUpOnItsWayDoesNotCount` and `TestWithRoomForTwoCopiesTwoGoodOnesAreLeft` in `internal/protocol/ledger/keep`

**How it shows.** By reading, and in its test: the post's proof waits at a paused relay, and the post loses that file meanwhile. The tablet with the last copy then deletes it.

**Cause.** A tablet dated a proof by its arrival. It could [notice its own pause](paused-tablet-sheds-on-an-old-proof.md), but not another's.

**Fix.** [Two proofs and one deadline](../two-proofs-and-one-deadline.md), which counts from the question.

**What is left.** Where the site has room for only one copy, that copy can die within the deadline. The result is that of its dying just after, which is [K8](K8.md).
