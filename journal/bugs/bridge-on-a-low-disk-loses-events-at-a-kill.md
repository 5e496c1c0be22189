# A bridge that cannot write loses its waiting CoT events if it is killed

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** Below its reserve a bridge carries on from memory, so that an alarm still gets out. CoT has no acknowledgement, so no sender repeats what is lost. A spool has one copy of each record.
