# A crew was not told when its call in words was removed
- State: fixed
- Kind: wrong
- Case: `removed-sos-in-words-is-never-told`
- Found by: a tester (a model)
- Test: `TestACrewIsToldThatThePostHasRemovedItsCallInWords`, `TestACrewHearsThatItsCallIsRemoved`

**How it showed.** The call left every screen. ATAK was sent nothing, and the map still said that it had got through.

**Cause.** Both screens looked only at the crew's alarm, which a note or a line of chat does not raise.

**Fix.** Both tell of any call of their own crew's that is removed.

**What it cost.** Nothing.
