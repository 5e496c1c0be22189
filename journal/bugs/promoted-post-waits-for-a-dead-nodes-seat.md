# A promoted spare waits for ever for the seat of a node that answered it and then died

- State: fixed
- Kind: hang
- Case: campaign seed 9910137
- Found by: the campaign
- Test: `TestAPromotedSpareAcceptsWheneverThoseWhoAnsweredItStop` in `internal/protocol/ledger`, and that seed in `TestTrialsThatOnceBrokeAPromise`

**How it showed.** A spare is promoted during a split. The split heals, and the old post dies four seconds later. The spare leads five nodes and accepts nothing, not even the crews' reports. Its status asks for `promote` again. 7912c1fc does the same.

**Cause.** Every member had answered the poll, so the term was not forced. It then needed the old post's seat before any receipt could count, and the old post was dead. The operator's word had been spent when the term opened.
The same happened on a working site, if the post and two of the panel stopped between their answers and their seats.

**Fix.** A promoted post that has two witnesses, and has waited 10 s for its first seats, polls once more on the same word. That poll goes on without the silent. It stays in its tenure, so a later promotion elsewhere outranks it.

**What it cost.** If the silent were only cut off, and go on accepting, there is now a branch, as there is when they fall silent a moment sooner. A post that restarts in those 10 s, or loses its seats in the second term too, still asks for `promote`.
