package radio

import "time"

// Rester is a Radio that watches its links for silence. The node tells it when a peer in a crowd means to send less often.
type Rester interface {
	// Rests says how much longer than usual a linked peer may be silent from now on.
	Rests(peer Addr, longest time.Duration)
}
