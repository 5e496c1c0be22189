# `--follow` with no key took another subject's position
- State: fixed
- Kind: loss
- Case: `clients2/follow-with-no-key-takes-another-subjects-position`
- Found by: an independent tester (a model)
- Test: `TestEachSubjectOfALogWithNoKeyHasItsOwnPosition` in `internal/api/follow`

**How it showed.** One log was followed under two subjects. After a stop, the second left out 20 of 31 lines.

**Cause.** The default key had the subject, and the name of the position's file did not.

**Fix.** The name has the subject too. A position under the old name is used only if it has format 2.

**Cost.** With no key, a change of subject publishes the log again under the new one.
