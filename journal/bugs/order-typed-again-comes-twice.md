# An order that is typed again at another screen can come twice

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** An order's key is drawn from its words. It is random [beside a hole](dispatcher-sends-nothing-beside-a-hole.md), and [a forced term has keys of its own](two-dispatchers-equal-words-undo-an-order.md). Each of those mends a worse bug.
