# Follow repeats a copied log with a long heading
- State: open
- Kind: wrong
- Case: `clients2/follow-repeats-a-copied-log-with-a-long-heading`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/follow-repeats-a-copied-log-with-a-long-heading.py`

**How it shows.** It takes one ordinary fault. The tester saw this: Under `copytruncate`, with a heading of 12 lines and a quiet day, a kill and two rotations repeated 6 readings with no remark. 89f110f fails too (26).

**Cause.** As the tester read the code: not traced. Probably `isToldByText` on a bare heading again.

It has no fix yet.
