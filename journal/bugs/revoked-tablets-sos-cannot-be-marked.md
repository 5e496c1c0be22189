# The dispatcher's screen could not mark a revoked tablet's call
- State: fixed
- Kind: promise
- Case: `releases/revoked-tablets-sos-cannot-be-marked`
- Found by: a tester (a model)
- Test: `TestAnAnswerToACallIsTakenWhoeverCalled`

**How it showed.** Mark as seen was refused, and the alert stayed on.

**Cause.** As for [the command](sos-of-a-revoked-tablet-cannot-be-marked.md).

**Fix.** The same.

**What it cost.** Nothing.
