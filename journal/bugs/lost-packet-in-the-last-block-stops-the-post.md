# A restarted post accepts nothing until `promote` if a packet of its last block is lost on every disk
- State: open
- Kind: hang
- Case: `disks2/lost-packet-in-the-last-block-stops-the-post`
- Found by: an independent tester (a model)
- Test: `test/open/disks2/lost-packet-in-the-last-block-stops-the-post.py`

**How it shows.** It takes several faults (the same packet on every disk). The tester saw this: With every member in reach, the restarted post accepts nothing in 70 s. It "waits for its log to be refilled" in 91% of samples, falsely says "fewer than two other nodes are in reach" in 7%, and names `promote`, which does end it, in 1.4%. A packet lost in an earlier block costs no wait.

**Cause.** By reading, the rest of that block cannot be checked, so its refill never ends. Each new round of asking also hides the advice to promote.

It has no fix yet.
