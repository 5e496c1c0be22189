# By default `read` takes a record that a forger has signed as another site's

- State: open
- Kind: security
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** A stick carries its own site's key, and the command has nothing else to compare it with unless it is given the site's name.
