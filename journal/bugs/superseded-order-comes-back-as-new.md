# A superseded order came back as a live one
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestASupersededOrderComesBackSuperseded` in `internal/protocol/ledger`

**How it showed.** An urgent "open, cross now", which its post had marked `superseded`, came back from a long branch unmarked, about 1,000 updates before the "closed" that had beaten it.

**Cause.** [The walk of a long branch](../urgent-first-after-a-split.md) took every urgent update, and the post judges each afresh, by what has come back so far.

**Fix.** The walk leaves a publisher's superseded updates to their turn.

**What it cost.** Nothing.
