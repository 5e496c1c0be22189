# A post whose reads had failed for a while doubted its log for good
- State: fixed
- Kind: hang
- Case: trials 920039 and 930060
- Found by: the campaign
- Test: `TestReadsThatFailAtAPostsStartLeaveNoDoubt`, `TestAShortLogIsDoubtedOnceItCanBeRead` and `TestAPostThatReadsItsOwnTailAgainMakesNoBranchOfIt` in `internal/protocol/ledger`; `TestAValueIsReadFromADiskThatFailsEveryOtherRead` in `internal/protocol/store`

**How it showed.** In 930060 the post started while every other read failed, and a tablet was off. Its disk soon worked and was whole, but it said `waiting for promote` for good.
In 920039 a post could not read its unaccepted tail, and began a new term. Readers then got 46 updates marked as recovered, though nobody had been promoted.

**Cause.** Three times a failed read was taken for a fact about the log, and saved.

1. `ledger.state` was tried three times as a whole. A cell takes two reads, so no try worked, and the log was "missing".
2. With that mended, the unread end of the log was "damaged".
3. A poll took any packet beyond those that it could read at first to show that the mesh had more. The post's own packets, read again, made its log "old". A post in that doubt keeps its tail as a branch.

**Fix.** Each read of a state file is tried again by itself. The length of the log is judged once its end has been read or fetched again. Until then the post waits as before, and saves nothing.
Only a packet beyond all that the disk may have held, or a mark beyond the record, proves the log old.

**What is left.** A `ledger.state` that [cannot be read at all](unread-record-keeps-a-post-waiting.md) at a start.

**Cost.** None.
