# One tablet's short backlog behind slow links holds the post, though the load fits

- State: open
- Kind: promise
- Case: campaign seed 9910191
- Found by: the campaign
- Test: `test/open/links/short-backlog-on-slow-links-holds-the-post.py`

**How it shows.** Eight nodes carry 30 packets/s. A split of 25 s heals at 36.5 s. At 43.5 s the post has kept updates waiting for 6 s, which breaks `delay`. It fails in the same words on 7912c1fc.

**Cause.** Node 6 comes back about 740 packets behind, over two links of 40 packets/s. From 39 s it is the slowest tablet, with a lag of 5 to 9 s, and the post holds for it. From 40 to 45 s the post accepts one update a second, while node 6 gains 64 to 128.
So the backlog takes the whole of the tablet's intake. With 30 packets/s left for new updates, it would still have been current in about 15 s. Why the governor holds so hard for this backlog is not traced.
