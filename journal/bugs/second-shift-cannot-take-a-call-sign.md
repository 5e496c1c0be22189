# A call sign could be handed on only once

- State: fixed
- Kind: promise
- Case: `shift/second-shift-cannot-take-a-call-sign`
- Found by: a tester (a model)
- Test: `TestACallSignPassesThroughAnyNumberOfShifts`

**How it showed.** The manual's two commands were refused at the second change of shift, and orders went on to the tablet that had gone home, with no remark.

**Cause.** A tablet that was off duty could lose its enrolled name, but not a call sign that it had been given.

**Fix.** `crew` first removes that call sign from a holder that is off duty, and says so. The state never has two holders, so earlier releases read it rightly. The publisher of an order to a tablet that is off duty is told.

**What it cost.** One more update for such a change. A program that writes `roster/` itself must make that removal too.
