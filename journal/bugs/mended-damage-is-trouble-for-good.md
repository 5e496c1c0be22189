# One damaged packet kept a tablet in trouble until it restarted
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestMendedDamageIsTroubleForAnHour` in `internal/host/overview`

**How it showed.** A tablet that had found one damaged packet, and fetched it again, stayed red on the live page. `TidecastTabletsAreInTrouble` never ended, so it could not announce the next fault.
The row also hid that the tablet was behind. One forged block did the same.

**Cause.** The report's two flags were set whenever their counters were above 0, and those count from the node's start.

**Fix.** Each flag lasts for an hour after its counter last rose. A card that goes on decaying therefore stays red.

**Cost.** Damage in the night is off the live page by morning. The tablet's log and its `damaged_packets` still have it.
