# Restored tablets let a post's earlier card use numbers again
- State: fixed
- Kind: wrong
- Case: `order4/restored-tablet-clears-a-posts-first-card`
- Found by: an independent tester (a model)
- Test: `TestRestoredTabletsDoNotClearAPostsFirstDisk` in `internal/protocol/ledger`

**How it shows.** A post's earlier card starts beside two tablets that were restored with `cp -a`, and gives number 2 to a second update.

**Cause.** A post needs the answer of one disk that would know of a later life of its own. An empty disk was discounted, but one that was known to be a copy was not.

**Fix.** A disk whose lock file, anchor or backdated state shows a copy counts as unused until it hears a post. [A restore with none of those signs](tablet-restored-by-checksum-clears-a-posts-first-card.md) still passes.

**Cost.** If the owner or mode of every folder in reach has changed, a post that starts waits for one other tablet, or for all members.
