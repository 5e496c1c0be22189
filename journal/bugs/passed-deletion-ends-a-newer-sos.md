# A deletion that a newer SOS had passed took its place in the state
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model), on the real programs
- Test: `TestAnEndThatWasPassedHasNoSubjectAndKeepsItsName` in `internal/api/bridge/cotin`, and `TestWhatAnAlertHasPassedDoesNotEndIt` in `test/system/bridges`

**How it showed.** A sender deleted `BOAT-9-1-1`, called again and raised a new SOS. The deletion came last, over the first connection, and the state then had no SOS. In 89f110f the screens lost it too.

**Cause.** [The rule for what an alert has passed](silent-backlog-is-passed.md) took the subject from cancellations, and not from deletions. A deletion of such a uid has the alert's own subject.

**Fix.** One rule covers both: an end that was passed has no subject, and screens pass over it.

**Cost.** Such a deletion leaves its unit on show, as well as the alert.
