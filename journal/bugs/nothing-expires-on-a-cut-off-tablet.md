# Nothing expires from the state of a tablet that is cut off

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** Values expire by the post's time, which comes with the stream.
