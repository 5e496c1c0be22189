# A spare could keep a post from resuming beyond a hole in its last block
- State: fixed
- Kind: hang
- Case: `heirs7/spare-stops-a-post-resuming-over-a-hole`
- Found by: an independent tester (a model)
- Test: `TestASpareWithTheSameHoleLeavesThePostToResume` in `internal/protocol/ledger`

**How it shows.** It takes the same packet lost on every disk, and a spare. In two runs of three the post and the spare outbid each other for over 100 s. Without a spare [the post resumes](lost-packet-in-the-last-block-stops-the-post.md).

**Cause.** A spare that starts with a hole in its last block reads only up to that, so it saw no gap behind it, and took itself for fit to bid. Its bid fenced the post, which alone can open a term beyond such a hole.

**A wrong guess.** The post waits 10 s for its refill, and the spare gives its ballot the same 10 s, so it looked like a race. A shorter wait would not help a post that starts after the spare has bid.

**Fix.** A spare that has heard no post since it started does not bid while it has a hole in what is accepted.

**Cost.** Where others can fill the hole, it fetches that before its bid, and not after (`TestARestartedSpareMendsItsLastBlockAndTakesOver`).
