package radio

import (
	"math"
	"time"
)

// Never is the Deadline of a Driver with nothing to do.
const Never = time.Duration(math.MaxInt64)

// Attach starts a radio for a node. The radio holds at most slots links, counting those being dialled.
// It must not wait for a call of the loop, which runs nothing until Attach has returned.
type Attach func(loop Loop, slots int) (Driver, error)

// Loop is how a radio's own goroutines reach the node. It runs input while no method of the Driver is
// running, and returns when input has. Once the node is closed it runs nothing.
type Loop func(input func(now time.Duration, node Listener))

// Driver is a Radio in real time. All its methods but Close are called from the node's loop, one at a
// time, so what only they and the inputs of the Loop touch needs no lock.
type Driver interface {
	Radio
	// Deadline is when Wake is next due on the node's clock, which starts at 0. It is asked before every sleep.
	Deadline() time.Duration
	// Wake does what is due. Only Wake and the inputs of the Loop may call the node.
	Wake(now time.Duration, node Listener)
	// Flush is called before the node sleeps, for a radio that sends in batches.
	Flush()
	// Close is the last call, and comes when the Loop runs nothing any more. It ends the radio's goroutines.
	Close() error
}

// Reporter is a Driver that has something to add to the node's status.
type Reporter interface {
	Report(now time.Duration) Report
}

// Report is how a radio is doing.
type Report struct {
	// Trouble says in words what keeps the radio from finding peers or sending to them.
	Trouble []string
	// Unsent counts what the system refused to send.
	Unsent uint64
	Paths  map[Addr]Path
}

// Path is the way that a link's frames take.
type Path struct {
	Name string
	// Size is the most bytes that it carries in one piece.
	Size int
}
