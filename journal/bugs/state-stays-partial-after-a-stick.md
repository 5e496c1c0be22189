# Tablets' states stayed partial after a stick had mended the post
- State: fixed
- Kind: wrong
- Case: `state/state-stays-partial-after-a-stick`
- Found by: an independent tester (a model)
- Test: `TestEveryMendReachesTheTabletsOfAQuietSite` in `internal/protocol/ledger/pager`

**How it showed.** After an import into the post, its state was right. Running, restarted and emptied tablets all stayed partial, with the old value.

**Cause.** The post wrote a mending sweep only if it had been partial in the same term, and an import needs a restart. The test showed three more causes. A post that had yet to make a packet saw no lull. One whose mended table was empty wrote no page. And a tablet stayed partial for a page that a newer one had wholly replaced.

**Fix.** A post that passes over an earlier term's partial page owes a sweep, even of an empty table. A tablet is partial only for the pages that still stand in its table.

**Cost.** Up to two sweeps at each start of a post that has a hole.
