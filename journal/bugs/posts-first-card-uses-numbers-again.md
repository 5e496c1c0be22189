# A post that is given back its first card can use numbers again
- State: open
- Kind: wrong
- Case: `order2/posts-first-card-uses-numbers-again`
- Found by: an independent tester (a model)
- Test: `test/open/order2/posts-first-card-uses-numbers-again.py`

**How it shows.** It takes several faults (the post's `log` is moved aside and later moved back; two tablets are emptied; the rest are out of reach). The tester saw this: the post opened a sure term and gave out number 2, with 11 in use. Nothing was copied or imaged. 89f110f has it too, but did not call the term sure. This is K16's cause with a new trigger.

**Cause.** A replaced disk is taken to be gone for good. That disk knows of no rival, so any two blank tablets let it open a term.

It has no fix yet.
