# After a post is restored from an old disk, updates are marked as recovered with no branch
- State: open
- Kind: wrong
- Case: seed 43015045
- Found by: the campaign
- Test: `test/open/links/unanswered-tail-comes-back-as-recovered.py`

**How it shows.** A post with two tablets has accepted 4,672 updates when it loses power. It comes back with an old disk. Numbers 4,865 to 4,992 are delivered as recovered, with no branch. Nothing is lost, and no notice is given.
It also fails at 84a17ed.

**Cause.** Not traced. The numbers are past all that was accepted, so my guess is that a tablet's unmarked tail went further than the new term's start, and was rescued.

**Why it is open.** It was found after the last change to the product, and no fix was tried.
