# A report with no key waits for the post's lost history
- State: fixed
- Kind: hang
- Case: none
- Found by: a tester (a model), on real nodes
- Test: `TestAReportWithNoKeyIsNew` in `internal/api/httpapi`

**How it showed.** At a post that lacked a part of its log, a note from `tidecast send` waited for good as "this key may have been used", and an SOS came with `may_repeat`. No release had this.

**Cause.** [An earlier fix](keyed-report-comes-twice-from-an-empty-disk.md) took only a report with no key, or with `new`, for new. But the HTTP handler draws a key for a request that has none, and did not call it new. That fix's tests went round the handler.

**Fix.** A key that the handler draws is new. `tidecast send` and the Go client draw none, and the map and `cot-out` already call a first try new. It costs nothing.
