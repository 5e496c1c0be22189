# Behind a slow link, a long backlog that holds many pages of the state may not shrink
- State: open
- Kind: hang
- Case: other seeds of campaign seed 1152921504668147039
- Found by: a developer (a model), with [nearest first](../nearest-first.md)
- Test: `test/open/links/old-pages-slow-a-backlog.py`

**How it shows.** A tablet presses for its history over a link of 40 frames a second. It gains about 46 packets a second, and its reader 35.5 updates. The post accepts more than that, which breaks `rate` on 5 of the trial's first 6 seeds.

**Cause.** The governor counts packets, and leaves the backlog 7% of them. But a fifth of that history's packets hold no update of the stream. They seem to be pages, which a post writes more of while it has room.
The fetcher also packs short packets together, so the tablet asks for a pace of 44, which is over its link's.

**Why it is open.** Asking for no more than the link's rate less its 7% held the post to 36, and the seeds that failed fell from 8 of 12 to 6. The post is due 34, so there is room for 1.5 a second at most, and the governor would have to count updates' bytes.

Traced again on seed 0, the tablet's link is full throughout. It gains 40 to 52 packets a second while the post makes 38 to 45, so the backlog shrinks in packets, and not in updates. Seeds 0 and 2 still break `rate`.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
