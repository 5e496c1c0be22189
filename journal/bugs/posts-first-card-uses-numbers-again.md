# A post that is given back its first card can use numbers again
- State: fixed
- Kind: wrong
- Case: `order2/posts-first-card-uses-numbers-again`
- Found by: an independent tester (a model)
- Test: `TestEmptiedTabletsDoNotClearAPostsFirstDisk` in `internal/protocol/ledger`

**How it shows.** It takes several faults (the post's `log` is moved aside and later moved back; two tablets are emptied; the rest are out of reach). The tester saw this: the post opened a sure term and gave out number 2, with 11 in use. Nothing was copied or imaged. 89f110f has it too, but did not call the term sure. This is K16's cause with a new trigger.

**Cause.** A replaced disk is taken to be gone for good. That disk knows of no rival, so any two blank tablets let it open a term.

**Fix.** A post that starts without its panel needs one answer from a disk that has heard a post at work. Every member answered the second card, so any such disk knows of it.
A first card that never held an update is [like a first start](copied-post-starts-again-at-one.md), and is not covered.

**Cost.** A post that restarts among only new or emptied tablets waits for one other, or for `promote`. Each disk makes one more save in its life.
