# A cancellation that was caught late ended a later SOS
- State: fixed
- Kind: loss
- Case: `outside/late-catch-ends-a-later-sos`
- Found by: a tester (a model)
- Test: `TestWhatWasCaughtLateNeverEndsALaterAlarm`, `TestWhatIsCaughtSaysWhichRunsHaveServedSince`

**How it showed.** On a slow card, a catcher saved a cancellation after the next run had looked for it. A third run sent it as the crew's latest word.

**Cause.** A run listed the caught files once, and took any that it found for the newest.

**Fix.** A file names its run, and a bridge keeps looking. See [the catcher](../catching-a-killed-bridge.md) for what a late event may still do. The same test shows a crash that this uncovered: a caught tracker's position met a picture that was not empty.

**What it cost.** One more sync at each start.
