# An order can sound on a tablet that it is not for, after a split or with an old roster

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** Each side of a split checks a call sign against its own state. A post knows no team of a member that its roster lacks.
