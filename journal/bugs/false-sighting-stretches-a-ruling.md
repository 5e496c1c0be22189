# A false report of withheld updates stretches what `republish` admits
- State: open
- Kind: security
- Case: none
- Found by: review
- Test: `TestAFalseSightingAdmitsNothingThatAThiefPublishesAfterARuling` in `internal/protocol/ledger`

A member with a changed program says that a thief's term has 1,000 updates, where it has 10. The warning shows 1,000, and the ruling goes that far. Three that the thief publishes afterwards then get in.

**Cause.** A ruling names a length, and takes it from reports that nobody checks.

**What would not do.** Signed reports only name the liar. A packet that the term's key has signed is no proof either: the thief has that key, and can sign the thousandth before the eleventh.

**Left to try.** The post could fetch and check the withheld packets before it rules, and admit only as far as it has them without a gap. It would then have to keep them, or their hash, until they are published.
