# The checker called a true receipt false
- State: fixed
- Kind: wrong
- Case: campaign seed 91002282
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

A tablet came back with an old disk beside the old post, and could deliver up to 61 in the old term. It gave receipts for orders 57 and 60, which were whole and ready for its programs.
Its reader was at 855 in a later term, and took nothing. The simulator took a reader for held up only if its number was lower than the node's.

It now also notes how far a node could deliver in each term that its reader has left. That counts only for orders of the same term.

A second reader found the check as strict as before: it takes nothing from the roll call's book, and an order that counts as had must also be listed.
