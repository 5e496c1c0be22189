# A late second tap on Send said that the note was not sent
- State: fixed
- Kind: wrong
- Case: S13
- Found by: a tester (a model)
- Test: `TestACrewsDraftIsSentOnceAndKeepsItsWords`

**How it showed.** The note had gone, and the form said NOT SENT in red, also after a reload.

**Cause.** The second tap sent the form that the first had emptied.

**Fix.** A tap on a form that a note has just left empty does nothing.

**What it cost.** Nothing.
