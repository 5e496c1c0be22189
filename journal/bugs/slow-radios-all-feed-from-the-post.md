# Tablets with a slow radio each all take the stream from the post
- State: open
- Kind: promise
- Case: `mesh/slow-radios-all-feed-from-the-post`
- Found by: an independent tester (a model)
- Test: `test/open/links/slow-radios-all-feed-from-the-post.py`

**How it shows.** Five nodes each have a radio of 500 kbit/s, and share no air. They get 14 to 16 updates a second of about 45. The third release got 26 to 35, and the code without the trickle got 40 in one run.

**Cause.** It came with [the trickle](slow-wifi-jams-the-site.md). A queue in a node's own radio passes for a full channel, so every tablet picks the post as its feeder, and the post sends each packet four times.

**Why the trickle is kept.** Without it a shared channel of 1 Mbit/s gave 2 to 6 a second of 11, up to 21 s late, which is worse.

**Left to try.** Let feeders form a chain, or leave the trickle when that carries more.
