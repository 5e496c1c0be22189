# The status asked for a book that the site already had

- State: fixed
- Kind: wrong
- Case: `shift/status-asks-for-a-book-for-ever`
- Found by: a tester (a model)
- Test: `TestAPostAsksForAnotherBookOnlyOnceItsUpdatesHaveChanged`

**How it showed.** After `book set` with the feed's own sample, the status still advised `book set`.

**Cause.** The advice went only by how little the updates shrank, and some feeds shrink little with any book.

**Fix.** With a book of the site's own, it comes only when updates shrink half as well as they have in the post's term.

**What it cost.** A book that was already out of date when the post started gets no such advice.
