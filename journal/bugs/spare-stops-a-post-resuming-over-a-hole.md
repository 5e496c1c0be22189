# A spare can keep a post from resuming beyond a hole in its last block
- State: open
- Kind: hang
- Case: `heirs7/spare-stops-a-post-resuming-over-a-hole`
- Found by: an independent tester (a model)
- Test: `test/open/heirs7/spare-stops-a-post-resuming-over-a-hole.py`

**How it shows.** It takes the same packet lost on every disk, and a spare. In two runs of three the post and the spare outbid each other for over 100 s. Without a spare [the post resumes](lost-packet-in-the-last-block-stops-the-post.md).

**Cause.** The post waits 10 s for its refill, and the spare gives its ballot the same 10 s. The first wait should be the shorter. That has not been tried.
