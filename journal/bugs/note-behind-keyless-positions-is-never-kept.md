# No neighbour keeps a note that is behind positions with no key
- State: fixed
- Kind: loss
- Case: none
- Found by: a tester (a model), on real nodes
- Test: `TestAReportWithNoKeyIsNew` in `internal/api/httpapi`

**How it showed.** A boat that was cut off sent ten positions and a note, and sank after 60 s beside a neighbour. Only the oldest position was published.

**Cause.** The HTTP handler [did not call its own key new](keyless-report-waits-for-lost-history.md), so no position replaced another. Each then waited twice as long as the last before it was copied.

**Fix.** The handler calls its key new.
