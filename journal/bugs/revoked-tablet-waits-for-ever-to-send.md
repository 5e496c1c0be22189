# A revoked tablet's waiting reports never ended
- State: fixed
- Kind: hang
- Case: `heard/revoked-tablet-waits-for-ever-to-send`
- Found by: a tester (a model)
- Test: `TestARevokedTabletsReportsEndAndSayWhy`

**How it showed.** `send --wait` never returned, and said only that there was no way to the post.

**Cause.** The outbox let go of a revoked neighbour's reports, but never asked about its own node.

**Fix.** They end as lost, and the reason says to use a voice radio.

**What it cost.** Nothing.
