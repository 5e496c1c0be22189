# A photo that began before the fork was not recovered
- State: fixed
- Kind: loss
- Case: `branches/photo-across-the-fork-is-lost-on-a-stick`, `branches/flipped-bit-at-the-fork-loses-a-photo`
- Found by: an independent tester (a model)
- Test: `TestAnUpdateAcrossTheForkTakesItsStartFromThePostsLog` in `internal/protocol/ledger`, `TestPlantedBugs` in `internal/lab/campaign`

**How it showed.** A photo was being sent as the site split. It never came back if its holder's shelf began at the fork's block, as it did after an import, or when the first stranded packet was damaged. Later updates did, and no warning was left.

**Cause.** The post put an update together only from the packets that it had fetched for that rescue. It passed over one that began earlier, and settled the stretch.

**Fix.** The rescuer has one source: what it has fetched, then its shelf, then its own log before the fork. That came with [settling by rounds](../settling-by-rounds.md), but had no test, and the campaign never drew an update of over 20,000 bytes across a fork. It now stages such splits. With the post's log cut from that source, 4 of the first 9 such trials break `eventual`.

**Cost.** None.
