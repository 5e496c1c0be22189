package apiwire

import "time"

// LeaseTime is how long a lease lasts after its holder last asked for it.
const LeaseTime = 5 * time.Second

// Lease answers a request for one.
type Lease struct {
	Held bool `json:"held"`
}
