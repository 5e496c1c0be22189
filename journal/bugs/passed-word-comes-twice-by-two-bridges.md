# An alert or a cancellation came twice if one of two bridges took it for passed
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model), on the real programs
- Test: `TestAnEndThatWasPassedHasNoSubjectAndKeepsItsName` and `TestNoAlertGivesWayToAnything` in `internal/api/bridge/cotin`

**How it showed.** A sender wrote to two bridges. At one, its older alert came after its newer, and the stream then had the older twice. A cancellation did the same. No release had this.

**Cause.** [The mark of a passed event](silent-backlog-is-passed.md) was put into its XML, from which its name is made.

**Fix.** An alert is never marked. A cancellation's mark is a word in its stamp, which is no part of its name.

**Cost.** If the marked copy reaches the post first, it stands for both, and the alert stays on show.
