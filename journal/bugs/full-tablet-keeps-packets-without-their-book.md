# A full tablet stored packets without their term or book, and then gave none
- State: fixed
- Kind: loss
- Case: `posts/full-tablet-keeps-packets-without-their-book`
- Found by: a tester (a model)
- Test: `TestATabletDeliversWhatItHadSavedWhicheverFileFailsAfterwards` and `TestALogThatIsAheadOfItsFactsGivesItsKnownTermsToANewPost` in `internal/protocol/ledger`, and `TestRevocationsOutlastAFullDisk` in `internal/node`

**How it showed.** A witness had saved 300 accepted updates when its disk filled. After a new book and a restart it delivered none of them, and a spare that was promoted beside it never got 280. A full tablet also forgot 40 of 41 revocations at a restart.

**Cause.** The file of facts must grow for a book, a few terms or a revocation, while the log and the mark already have their room. Only receipts waited for the facts. So the disk came to hold packets and a mark of a term that it did not know. The node then entered no term, and later shelved its whole log in the name of the unknown one.

**Fix.** The log starts no job while its term is on its way to the disk, and writes no packet while that fails. The saved mark stays the last one of a saved term. The facts have a ballast of their own. A salvage shelves each packet under a term that is known, and claims afresh when it ends, which rescues folders that an earlier release left in this state.

**What it cost.** Up to 1 MB of each disk, and at most a hundredth of it. A term's first packets reach a tablet's disk one sync later, as its first receipt already did. A log that is already ahead of its facts still delivers nothing until a neighbour or a new post is in reach.
