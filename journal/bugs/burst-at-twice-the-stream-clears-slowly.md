# Beside a reader of history, a live reader clears a burst slowly on a link of twice the stream
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestALiveReaderCatchesUpWhereTheLinkBringsJustTwiceTheStream` in `internal/protocol/ledger/backlog` (skips while it shows)

**How it shows.** On a real link of twice the stream, the live reader was 11.7 s late 80 s after a photo of 500 KB. History had 77% of the stream in its worst 20 s.

**Cause.** History is promised 85% of the stream, which leaves the live reader 15% to catch up with.

**Why it is open.** [Equal turns were worse](live-reader-is-forgotten-after-three-seconds.md). Nothing shows that the 77% is needed, and the post could slow for the live reader. Neither was tried.
