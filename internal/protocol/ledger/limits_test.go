package ledger

import "time"

// The figures of the manual that the parts are held to, when they run together.
const (
	roundPatience, fillPatience               = 132 * time.Millisecond, 250 * time.Millisecond
	maxWait, promotedQuiet, neighbourPatience = 3 * time.Second, 3 * time.Second, 30 * time.Second
	turnPackets                               = 4
	tenureLength, emptyTenures                = 1_000_000, 16
)

func ignoreOutcome(time.Duration, Outcome) {}
