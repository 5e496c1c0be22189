# A note that was waiting was said to have gone out
- State: fixed
- Kind: wrong
- Case: S15
- Found by: a tester (a model)
- Test: `TestACrewsDraftIsSentOnceAndKeepsItsWords`

**How it showed.** After a reload on a tablet that was cut off, the form said so above "Not through yet".

**Cause.** The page took a key in the outbox for one in the stream.

**Fix.** The form says that it is saved and waiting, until it has been accepted.

**What it cost.** Nothing.
