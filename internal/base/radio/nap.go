package radio

import "time"

// Napper is a Driver that can let arrivals gather, so that its node wakes once for several. It must tell a Timer when each came.
type Napper interface {
	// Nap says whether arrivals are to wait for Collect. Any that wait when the nap ends come through the Loop.
	Nap(on bool)
	// Collect hands over what has gathered, or reports that there is more than it hands over at once.
	Collect(now time.Duration, node Listener) (more bool)
}
