# A program that reads a long missing history can freeze the same tablet's map
- State: no fix possible
- Kind: promise
- Case: K30, X1
- Found by: review
- Test: `TestWhenANodePressesForAStarvedReader` in `internal/protocol/ledger/backlog` pins what happens today

A tablet lacks a long history, its links cannot bring both that and the live stream, and one program reads each. After 48 s the history gets the links, and the live reader stands still until the other has caught up or the stream eases. `holds_up_live` says so.

Three promises meet here. The reader of history is due 85% of the stream's rate, the live reader is due each update within 5 s, and the post is due 85% of the cut. On a tablet whose link is the cut, the first two need 1.85 times the stream,
so they hold only if the post slows to 54% of the cut. On a link of 300, the stream must be at least 255 a second. The live reader needs all of that, and the other reader 217 older packets, which is 472. Coding cannot help, since the packets are different and all cross that link.
No design keeps all three while both programs read, and today the live reader gives way. Letting it win, or slowing the whole site, would break another promise, so neither was tried.

This holds only for links that bring under 1.85 times the stream. [Above that](live-reader-freezes-on-a-link-with-room.md) both readers are served.

What has been mended: the map's [own reading](own-history-freezes-map.md) no longer does this, and a reader that stops asking gives the links back at once. So a slow or stuck reader does no harm, as the manual says. It takes one that keeps asking for
what the tablet lacks, and the manual now says that in the same place.

Meanwhile, read a long history on another tablet than the one whose map you need.

**A second reader upholds this.** The two readers want different packets, which may be random bytes, and all of them cross one link. The sum leaves a choice of who gives way, and no design in which nobody does.
