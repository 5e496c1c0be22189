# A restarted post gave one call sign to two tablets
- State: fixed
- Kind: wrong
- Case: `trace/restarted-post-gives-one-call-sign-to-two-tablets`
- Found by: a tester (a model)
- Test: `TestARestartChangesWhenAnOfferIsAnsweredAndNeverTheAnswer`

**How it showed.** Just after a restart, a second "Boat 5" was accepted, and an order to it alarmed both crews.

**Cause.** The check took the part of the table that had been read for all of it. So did the limit on observers.

**Fix.** A call sign or an observer's role is turned away for a retry until the table is current. If packets are lost for good it is taken, and its publisher is told that it was not checked.

**What it cost.** Those two changes wait while the post looks for a hole in its log.
