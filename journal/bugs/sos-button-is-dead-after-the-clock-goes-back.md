# SOS did nothing after a restart with the clock behind
- State: fixed
- Kind: loss
- Case: `sos-button-is-dead-after-the-clock-goes-back`
- Found by: a tester (a model)
- Test: `TestAPressOfSOSIsSentAfterARestartWithTheClockBehind`

**How it showed.** A press long after the last published nothing, and the form said that it was seen.

**Cause.** The last press's time came from the file, so it seemed to lie in the future, which counted as within a minute.

**Fix.** Only a press of this run, timed by the steady clock, can make the next a slip of the finger.

**What it cost.** Nothing.
