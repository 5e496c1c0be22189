# A revoked tablet's call could not be marked as seen
- State: fixed
- Kind: promise
- Case: `heard/sos-of-a-revoked-tablet-cannot-be-marked`
- Found by: a tester (a model)
- Test: `TestAnAnswerToACallIsTakenWhoeverCalled`

**How it showed.** Once a sunk boat's tablet was revoked, its call stayed NOT SEEN for good.

**Cause.** A mark is an order to the caller, and the post refused an order to a revoked member.

**Fix.** The mark is taken, and is for nobody. Its publisher is told that no crew gets it.

**What it cost.** Nothing.
