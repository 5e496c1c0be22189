# A bridge that cannot write loses its waiting CoT events if it is killed

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/bridge-on-a-low-disk-loses-events-at-a-kill.py`

**How it shows.** With its disk full and the post off, a `cot-in` took 20 markers and was killed. None was ever published.

**Cause.** Below its reserve a bridge carries on from memory, so that an alarm still gets out. CoT has no acknowledgement, so no sender repeats what is lost. A spool has one copy of each record.
