# A takeover undoes a promotion
- State: fixed
- Kind: promise
- Case: takeover/takeover-undoes-a-promotion
- Found by: a tester (a model)
- Test: `TestNoTakeoverUndoesAPromotionThatIsStillFetching` in `internal/protocol/ledger`

**How it showed.** A promoted node had 20 s of log to fetch. After 10 s the node that it had deposed took over again, and the promotion was dropped.

**Cause.** Any candidate's calls counted as a pulse for only 10 s.

**Fix.** A call says whether its candidate is promoted, has two answers and can write. Such a call counts for as long as it comes.

**Cost.** Nothing is accepted until the promoted node has its log, which is N11.
