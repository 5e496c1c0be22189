# The post forgot the start of an update whose end lay in a gap
- State: fixed
- Kind: loss
- Case: none, found by the random test
- Found by: review
- Test: `TestTheSettledStartOfAnUpdateIsKeptWhileItsEndWaits` in `internal/protocol/ledger/rescue`, `TestRandomHoldersOfLargeUpdatesLoseNoneAndEndUpEmpty` in `internal/protocol/ledger`

**How it showed.** In 3 of the first 200 seeds, large updates never came back, though all their holders were in reach. They would have after the post's next start.

**Cause.** The post frees the fetched blocks that no later update needs. After 10 s it reads on past a gap, and there it judged by a packet that no longer mentioned the updates which end in the gap. Their starts were settled, so nobody claimed them again. An update that waited for a hole could lose its start in the same way.

**A fix that failed.** I first pinned the start of each update whose end had failed to read. That cured those three seeds, and left 2 of 800: an end that is itself in the gap is never read, so it pins nothing.

**Fix.** A block is freed only if everything from there to the place of reading is done. That needs no record of its own, and covers both. 1,600 seeds pass, and the five are kept.

**Cost.** The blocks before a gap stay in memory while the gap does, as far back as an update reaches.
