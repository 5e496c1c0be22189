# A reader of the latest that reconnected before its first update got a backlog
- State: fixed
- Kind: wrong
- Case: `clients/latest-replays-old-updates`, K19
- Found by: an independent tester (a model)
- Test: `TestAReaderOfTheLatestIsToldItsPlaceOnceItsNodeHasOne` in `internal/api/httpapi`

**How it showed.** A command started beside a returning tablet saved a cursor. After a restart of the node it printed 3,000 old updates as new.

**Cause.** The cursor in the header was how far the tablet had delivered, and not where the reader was placed. It was never sent again.

**Fix.** The node sends a cursor only when the reader has a place. Until then the header says `latest`, which is still right to reconnect with. The place follows as an `id:` line, or as a record in a binary format.

**Wrong turns.** A `framed4` for the record would have made a new client fail at an older node, and a new parameter is refused there too. So the client asks with a header.

**Cost.** On a node that hears no post, the headers come 2 s late. A program that reads a binary format without that header has no cursor until its first update.
