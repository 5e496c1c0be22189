# In a split, one dispatcher's order replaced or cancelled the other's that had the same words
- State: fixed
- Kind: loss
- Case: `two-dispatchers-equal-words-undo-an-order`, `earlier-cancellation-ends-a-districts-later-order`, `order-for-another-place-replaces-a-standing-one`, `acknowledgement-of-a-thiefs-order-counts-for-the-posts`
- Found by: a tester (a model)
- Test: `TestOnlyAPostAndItsStandInDrawOneKeyForTheSameWords`

**How it showed.** Each side sent "Evacuate now" for its own district. When the parts met, one order left every screen, or was ended by the other side's earlier cancellation. A crew's acknowledgement of a thief's order also counted for the post's with the same words.

**Cause.** An order's key, and so its subject, came from its words alone, so that a retry at the spare is no second order.

**Fix.** The chain of keys begins with who is in command. Only a post and its stand-in share one, and a forced term has its own. The key covers the order's place too.

**What it cost.** An order that is typed again at a promoted spare, after a try in doubt at the post, can come twice.
