# Beside a reader of history, a live reader clears a burst slowly on a link of twice the stream
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestALiveReaderCatchesUpWhereTheLinkBringsJustTwiceTheStream` in `internal/protocol/ledger/backlog` (skips while it shows)

**How it shows.** On a real link of twice the stream, the live reader was 11.7 s late 80 s after a photo of 500 KB. History had 77% of the stream in its worst 20 s.

**Cause.** History is promised 85% of the stream, which leaves the live reader 15% to catch up with.

**Why it is open.** [Equal turns were worse](live-reader-is-forgotten-after-three-seconds.md). Nothing shows that the 77% is needed.

**Slowing the post would not help.** On a link of 300 with 150 offered, history is due 127.5 a second, so new packets get 172.5 at most. A burst of 3,800 then takes 170 s to clear, whether it waits at the post or beside the tablet.
Only the 77% can be mended. The balance that history may run up or down is a second of the link, which is a tenth of such a stream's 20 s.

**A second reader's verdict: the sum is right, but more than the 77% is open.** It bounds the time from a first offer, so no system makes the live reader fresh sooner.
But while a pile is left, `delay` counts from when the post takes an update in. A post that took 172.5 a second would keep `delay`, and `rate` too, since only 150 are offered.
Every other tablet would then wait for the burst as well. That is a good reason not to slow the post, but it is a choice, and the promise is still missed.
