# An alert from a unit named "S&R 1" was left out
- State: fixed
- Kind: loss
- Case: `bridges/ampersand-in-name-drops-alert`
- Found by: an independent tester (a model)
- Test: `TestABareAmpersandInTextIsMended` in `internal/base/cot`

**How it showed.** Its position was mended and published, and its emergency was not.

**Cause.** A bare `&` was escaped only in attributes.

**Fix.** It is escaped in text too, but not in CDATA.

**Cost.** None measured.
