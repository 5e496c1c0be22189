# Positions with no key replace none, and fill the outbox
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model), on real nodes
- Test: `TestAReportWithNoKeyIsNew` in `internal/api/httpapi`

**How it showed.** Out of reach, none of 4,200 positions replaced another. The last 103 were refused, so the state was left with an old one. No release had this.

**Cause and fix.** The HTTP handler [did not call its own key new](keyless-report-waits-for-lost-history.md), so each position waited for the post's word. It does now, at no cost.
