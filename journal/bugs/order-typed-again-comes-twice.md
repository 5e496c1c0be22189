# An order that is typed again at another screen can come twice

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/order-typed-again-comes-twice.py`

**How it shows.** The dispatcher gave an order in a split, and typed it again at the promoted spare. After the heal the stream had it twice. The rest is by reading.

**Cause.** An order's key is drawn from its words. It is random [beside a hole](dispatcher-sends-nothing-beside-a-hole.md), and [a forced term has keys of its own](two-dispatchers-equal-words-undo-an-order.md). Each of those mends a worse bug.
