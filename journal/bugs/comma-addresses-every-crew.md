# An order to "," went to every crew
- State: fixed
- Kind: wrong
- Case: S17
- Found by: a tester (a model)
- Test: `TestTheDispatchersDraftIsSentOnceAndNeverSwallowed`

**How it showed.** Only a comma was left in To.

**Cause.** Empty names were dropped, and no names means everybody.

**Fix.** A To that is not empty, and has no name, is refused.

**What it cost.** Nothing.
