# The state was never exact on a tablet whose links were much slower than the stream
- State: fixed
- Kind: hang
- Case: N109
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestATabletSlowerThanTheStreamGivesTheStateAsOfWhenItWasAsked` in `internal/lab/sim`

**How it showed.** Behind 60 packets a second, under a stream of 300, a reader such as `tidecast state` had nothing after 150 s.

**Cause.** Under half of the stream's rate the node took every newer page, for fresh values. Each one moved the point at which the table is exact, faster than the links could follow.

**Fix.** While a reader that takes only an exact state waits, the node keeps to the pages that it has, once those are as new as the question. That reader now has its answer in 62 s.

**Cost.** A watcher on that tablet gets no newer pages meanwhile. With no such reader it stays at `whole`, as the manual says. The wait after a split is still not measured.
