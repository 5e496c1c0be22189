# A live reader was forgotten after three seconds of giving way
- State: fixed
- Kind: promise
- Case: `numbers/live-reader-is-forgotten-after-three-seconds`
- Found by: an independent tester (a model)
- Test: `TestAReaderAtTheEndIsToldToKeepAskingWhileHistoryHasTheLinks` in `internal/protocol/ledger`, and `TestALiveReaderCatchesUpWhereTheLinkBringsOverTwiceTheStream` in `internal/protocol/ledger/backlog`

**How it showed.** A tablet had a reader of history and a live one, on a link that brought 6.7 times the stream. After a burst of 8 s the live reader got nothing for the 80 s that were watched, and `holds_up_live` was false.

**Cause.** A live reader counts for 3 s after it last asked, and a real one asked only when something new came. While history had the links nothing came, so the node took it for gone.
The reader in [the earlier fix's test](live-reader-freezes-on-a-link-with-room.md) asked all the time.

**Fix.** While a node presses for history, a reader at the end asks every 0.1 s, as it does on a node that is behind. The case then passed with a burst and with a fade, and the live reader was 2 updates behind at most.

**A second fault.** On a link of over twice the stream the two then took equal turns, so the live reader hardly caught up. Now history holds it up only while it has had under 85% of the stream.
This is how late the live reader was 80 s after a photo of 500 KB, on a link of 100, in one run each:

| stream | equal turns | now |
| --- | --- | --- |
| 40 | 9.2 s | 0.1 s |
| 50 | 21.4 s | 11.7 s, and falling |

**What is left.** At twice the stream, history's 85% leaves the live reader 15% to catch up with. So a burst of 10 s takes over a minute to clear.

**Cost.** Ten looks a second for each reader at the end, only while the node presses. History is slower while the live reader catches up: with a stream of 50 it had 77% of that in its worst 20 s.
