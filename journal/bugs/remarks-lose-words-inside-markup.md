# The map left out the words of a remark that were inside markup
- State: fixed
- Kind: wrong
- Case: none
- Found by: an independent tester (a model)
- Test: `TestRemarksKeepTheWordsInsideMarkup` in `internal/base/cot`

**How it showed.** A tester read it in the code, and the test confirmed it: `Do <b>not</b> cross` in an event's remarks was read as "Do  cross".

**Cause.** Only text that stood directly in `remarks` was kept.

**Fix.** Text at any depth within it is kept.
