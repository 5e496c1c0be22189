# Two tabs each sent the same draft
- State: fixed
- Kind: wrong
- Case: S16
- Found by: a tester (a model)
- Test: `TestACrewsDraftIsSentOnceAndKeepsItsWords`

**How it showed.** A note that was typed in one tab was in the next one's form too, and went out from both.

**Cause.** A tab read the stored draft only when it loaded.

**Fix.** Tabs follow each other's changes to a draft.

**What it cost.** Nothing.
