# `republish` let in dismissed updates beside those that its warning counted
- State: fixed
- Kind: security
- Case: `thefts/republish-lets-in-more-than-its-warning-counts`
- Found by: an independent tester (a model)
- Test: `TestRepublishingWhatAWarningCountsLeavesDismissedUpdatesOut` in `internal/protocol/ledger`

**How it showed.** A spare's card was cloned. The thief's 10 updates were dismissed, the warning then counted the crew's 3, and its command published 13.

**Cause.** The warning counted the terms that await a ruling. The command ruled on all of that member's.

**Fix.** While any await a ruling, only those are published. To take back a dismissal then takes a second `republish`.
