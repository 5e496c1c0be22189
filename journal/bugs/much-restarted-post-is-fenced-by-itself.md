# A post took its own old ballots for a rival
- State: fixed
- Kind: hang
- Case: `branches/much-restarted-post-is-fenced-by-itself`
- Found by: an independent tester (a model)
- Test: `TestAPostsOwnOldBallotsAreNoRival` in `internal/protocol/ledger`

After 60 restarts, a post with an empty log said `fenced`, and the site had no post.

**Cause.** A post gives way once it has been outbid eight times in its own name, which stops two copies from bidding for ever. A slow link brought its old ballots oldest first, and each counted.

**Fix.** A ballot counts only when its call follows. Calls are not kept, so only a running copy makes them. Sorting the facts would have mended one link, but not several. A lost call makes two copies bid a little longer.
