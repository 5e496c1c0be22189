# A replaced post's page never said that it was out of date
- State: fixed
- Kind: wrong
- Case: P6
- Found by: an independent tester (a model)
- Test: `TestAReplacedPostsPageSaysWhenItIsOutOfDate` in `internal/api/httpapi`

**How it showed.** 25 s after the new post had died, the old one's page still only pointed at it.

**Cause.** The banner of a fenced node left out its staleness.

**Fix.** It has the same sentence as a tablet's.

**Cost.** None that was measured.
