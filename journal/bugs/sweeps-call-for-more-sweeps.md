# Pages that awaited their mark called for more sweeps
- State: fixed
- Kind: promise
- Case: the campaign's seed 1152921504683847107
- Found by: the campaign
- Test: `TestPagesThatAwaitTheirMarkCallForNoMoreSweeps` in `internal/protocol/ledger/pager`

**How it showed.** An idle post whose marks were 400 packets behind wrote sweep after sweep.

**Cause.** All the packets that a page took no account of were counted as updates that a new tablet must fetch, even those of earlier pages.

**Fix.** Only the packets up to the last update count.

**Cost.** None.
