# An order can sound on a tablet that it is not for, after a split or with an old roster

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/split-gives-one-call-sign-to-two-tablets.py`

**How it shows.** Each side of a split called one of its tablets Heron. After the heal, an order to Heron was accepted for both. The rest is by reading.

**Cause.** Each side of a split checks a call sign against its own state. A post knows no team of a member that its roster lacks.
