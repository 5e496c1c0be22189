# An SOS mark stayed behind after its tablet's clock was corrected
- State: fixed
- Kind: wrong
- Case: `tablet/sos-mark-stays-behind-after-a-clock-is-corrected`
- Found by: a tester
- Test: `TestACallFollowsItsCrewThoughItsClockWasFast` in `internal/api/livemap`

The mark followed only positions that were later by the tablet's clock. No report now counts as sent after the post accepted it, and a position that is accepted over a minute after the call moves the mark whatever that clock says.
