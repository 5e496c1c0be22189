# A reader that waited at the end of a cut-off tablet's log was not shown
- State: fixed
- Kind: promise
- Case: `record/waiting-for-is-absent-on-a-cut-off-tablet`
- Found by: an independent tester (a model)
- Test: `TestAReaderAtTheEndOfACutOffTabletsLogIsSaidToWait` in `internal/protocol/ledger`

**How it showed.** A reader stood at update 261 of 9,000 for 30 s, with no `waiting_for`.

**Cause.** The wait was dropped because no later update's number was known.

**Fix.** It is reported, with `last` as a lower limit. It is out of reach when the node hears no post and no neighbour is further on.

**Wrong turns.** A mark counts packets, so it cannot give the last update's number.

**Cost.** None that was measured.
