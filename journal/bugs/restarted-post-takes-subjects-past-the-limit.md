# A restarted post took subjects far past the limit of the state
- State: fixed
- Kind: wrong
- Case: `core1/restarted-post-takes-subjects-past-the-limit`
- Found by: an independent tester (a model)
- Test: `TestAPostThatIsStillReadingItsTableLetsLittleIn` in `internal/protocol/ledger/pager`

**How it showed.** A full state took 1,000 new subjects of 32 KB just after a restart. An existing road could then not be closed.

**Cause.** `Pager.Reserve` went by the weight of a table that was still being read.

**Fix.** Until its table has been exact, a post lets it grow by 128 KiB, or by 1 MiB for short values, and has the rest wait. To have all wait would have held up calls for help at each start.

**Cost.** A busy feed with subjects pauses until the post has read its table. Each restart can still take that 1 MiB from the 8 that are kept for existing subjects.
