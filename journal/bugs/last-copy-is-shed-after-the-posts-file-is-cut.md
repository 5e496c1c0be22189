# A tablet sheds the last copy a few seconds after the post's file is cut
- State: open
- Kind: loss
- Case: seeds 43017434 and 43015153, the second without its staging
- Found by: the campaign
- Test: `test/open/links/last-copy-is-shed-after-the-posts-file-is-cut.py`

**How it shows.** Every tablet has room for just two segments of 128 packets. A fault cuts or removes one of the post's recent files. About 3 to 4 s later a tablet deletes its own copy of those packets, which was the last, and the simulator stops it.
That is 2 seeds of 20,000, and both also fail at 84a17ed.

**Cause.** Not traced. The simulator allows a tablet 3 s to act on word of a copy that has just been lost. In the first seed the tablet's link is down or one-way for part of that time, and the trial passes without either fault. In the second the post is paused
just after the fault. So my guess is that the post's word was true when it was given, and was acted on late.

**Why it is open.** It was found after the last change to the product, and no fix was tried.
