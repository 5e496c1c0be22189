# A tablet rang for the end of a call that it had never shown
- State: fixed
- Kind: wrong
- Case: S7
- Found by: a tester (a model)
- Test: `TestTheEndOfACallThatATabletMissedIsSilent`

**How it showed.** A tablet was away while an SOS began and ended, and rang "has ended its SOS".

**Cause.** Any earlier call of that crew's counted as the one that had ended, and an end that was recent was not checked at all.

**Fix.** An end rings only if the last that this tablet told of that crew was a call.

**What it cost.** Nothing.
