# On a phone, the button under a call's words marked the next call
- State: fixed
- Kind: wrong
- Case: S2
- Found by: a tester (a model)
- Test: `TestTheButtonsUnderACallsWordsAreItsOwn`

**How it showed.** With several calls in the red panel, a tap on Mark as seen under one call's words told another crew that it was seen.

**Cause.** Narrow screens put each alert's buttons above its words, so that long words could not push them out of sight.

**Fix.** The buttons are under the words. They stick to the list's lower edge while those are read, and never cover their first lines.

**What it cost.** Nothing.
