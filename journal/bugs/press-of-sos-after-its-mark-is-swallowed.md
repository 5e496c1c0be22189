# A press of SOS within a minute of a marked one was swallowed
- State: fixed
- Kind: loss
- Case: S1
- Found by: a tester (a model)
- Test: `TestAPressOfSOSAfterTheMarkRingsAgain`

**How it showed.** The dispatcher marked a call, and the crew pressed SOS again with no new words. Nothing was published, and the form said that the post had seen it.

**Cause.** The map took any press within a minute for a slip of the finger, whether or not the first had been answered.

**Fix.** A press is the same call only while that call has no answer.

**What it cost.** Nothing.
