# One failing lookup was logged as many troubles
- State: fixed
- Kind: promise
- Case: `runbook/unknown-peer-name-uses-up-the-log`
- Found by: an independent tester (a model)
- Test: `TestALookupThatKeepsFailingKeepsItsWords` in `internal/host/udp`

**How it showed.** With the name server off, the log said "radio trouble ended" five times in 25 s.

**Cause.** The resolver's text has a new source port each time.

**Fix.** A lookup that gets no answer has fixed words.

**Cost.** The name server's address is no longer shown.
