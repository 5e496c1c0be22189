# A retry under a key that was drawn out of reach ended a later SOS
- State: fixed
- Kind: wrong
- Case: `heard/retry-under-a-drawn-key-ends-a-later-sos`
- Found by: a tester (a model)
- Test: `TestAKeyThatIsDrawnOutOfReachKeepsItsPlaceAmongTheRunsReports`, `TestAnEndThatMayBeAForgottenRetryIsMarked`

**How it showed.** A tablet restarted out of reach. Its program drew a key for "we are safe", called for help under another, and then retried the first. The post listed no call.

**Cause.** Until a run had heard a neighbour's clock, its keys held only a random number, so the retry was stamped as new.

**Fix.** Such a key now holds its place among the run's drafts. Once those have been stamped again, or in a later run, the post marks a retried end instead, and it ends nothing.

**What it cost.** An end that is retried late under such a key leaves the alarm standing, until the crew ends it again or the post removes it.
