# By default `read` takes a record that a forger has signed as another site's

- State: open
- Kind: security
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/read-takes-any-sites-record.py`

**How it shows.** Another site's stick was read in this site's folder, beside its running node. The command printed it, and exited 0.

**Cause.** A stick carries its own site's key, and the command has nothing else to compare it with unless it is given the site's name.
