# A post that could not read `ledger.state` at its start waits for every tablet, though its disk recovers
- State: open
- Kind: hang
- Case: none
- Found by: review
- Test: `TestAPostResumesOnceItsRecordCanBeReadAgain` in `internal/protocol/ledger`

**How it shows.** Every read of `ledger.state` fails while the post starts, writes work, and a tablet is off. The post says `waiting for promote`, "its log is missing", even after the file can be read. Nothing is lost.

**Cause.** The file is moved aside, and the post starts with a blank record, whose doubt it saves. Only the mark is later taken from the old file.

**What a fix needs.** It has not been tried. The post must take back the very file that failed, and only if that is whole. It must then judge its log as it was at the start, before neighbours refilled it.
It must also tell its own earlier ballots, which it could not recognise meanwhile, from those of a life that a backup does not remember. A mistake in any of these would let an old log give out used numbers.
