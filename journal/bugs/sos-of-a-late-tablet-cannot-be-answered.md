# A spare could not answer the call of a tablet that its roster lacks
- State: fixed
- Kind: promise
- Case: `heard/sos-of-a-late-tablet-cannot-be-answered`
- Found by: a tester (a model)
- Test: `TestAnAnswerToACallIsTakenWhoeverCalled`

**How it showed.** After a takeover, `sos seen` was refused, and the critical alert stayed on.

**Cause.** The post looked for the caller only on its roster.

**Fix.** It takes the caller's number from the certificate in the call. Failing that, the answer goes to the members that its roster lacks.

**What it cost.** Such an answer can wait for 2 s while the post finds the call.
