# `unanswered` named tablets that were back
- State: fixed
- Kind: wrong
- Case: `record/unanswered-names-tablets-that-are-back`
- Found by: an independent tester (a model)
- Test: `TestATabletThatIsBackIsNoLongerUnanswered` in `.`

A promoted post listed a tablet as unanswered for its whole term, though the tablet was current.

**Cause.** The list was made once, when the term opened.

**Fix.** A tablet leaves it when a report that it made in this term reaches the post. Going on with the poll would have flooded the site for good, since the lost post never answers. It costs nothing.
