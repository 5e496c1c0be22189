# A marker that a crew deletes in ATAK stays on every other screen

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged. No real ATAK has been tried.

**Cause.** ATAK sends nothing when a marker is deleted on its own screen. The bridge passes on only the details that it knows.
