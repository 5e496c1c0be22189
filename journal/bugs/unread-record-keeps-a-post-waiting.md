# A post that could not read `ledger.state` at its start waited for every tablet, though its disk recovered
- State: fixed
- Kind: hang
- Case: none
- Found by: review
- Test: `TestAPostResumesOnceItsRecordCanBeReadAgain` and `TestARecordThatIsReadLateDoesNotHideThatALogIsOld` in `internal/protocol/ledger`

**How it showed.** Every read of `ledger.state` failed while the post started, writes worked, and a tablet was off. The post said `waiting for promote`, "its log is missing", even after the file could be read.

**Cause.** The file is moved aside, and the post starts with a blank record, whose doubt it saves. Only the mark was later taken from the old file.

**Fix.** The blank record keeps how long the log was at that start, and the newest ballot in the post's name that it has not made since. Every 10 s the post reads the files that were moved aside. Once all are whole, it takes back the one with the newest ballot,
and judges its log by that as a start would have. Any other grounds for doubt that have come meanwhile, such as a neighbour's longer log, end the attempt.

**What would not do.** Not bidding until the file can be read leaves a post with one bad sector down for good. Taking the first old record that reads could take one from an earlier failure.

**Cost.** None. A record that an earlier release wrote has no anchor, and is not taken back.
