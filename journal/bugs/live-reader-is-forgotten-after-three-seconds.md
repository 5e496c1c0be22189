# A live reader was forgotten after three seconds of giving way
- State: fixed
- Kind: promise
- Case: `numbers/live-reader-is-forgotten-after-three-seconds`
- Found by: an independent tester (a model)
- Test: `TestAReaderAtTheEndIsToldToKeepAskingWhileHistoryHasTheLinks` in `internal/protocol/ledger`

**How it showed.** A tablet had a reader of history and a live one, on a link that brought 6.7 times the stream. After a burst of 8 s the live reader got nothing for the 80 s that were watched, and `holds_up_live` was false.

**Cause.** A live reader counts for 3 s after it last asked, and a real one asked only when something new came. While history had the links nothing came, so the node took it for gone.
The reader in [the earlier fix's test](live-reader-freezes-on-a-link-with-room.md) asked all the time.

**Fix.** While a node presses for history, a reader at the end asks every 0.1 s, as it does on a node that is behind. The case then passed with a burst and with a fade, and the live reader was 2 updates behind at most.

**Cost.** Ten looks a second for each such reader, only while the node presses.
