package ledger

import (
	"math"

	"tidecast/internal/protocol/ledger/press"
	"tidecast/internal/protocol/ledger/rescue"
)

// role is a node's part in the making of terms.
type role string

const (
	follower  role = "follower"
	candidate role = "candidate"
	leader    role = "post"
)

// office is all that a replica sees of the post. Its role follows from that and the election.
type office struct {
	press   *press.Press
	rescuer *rescue.Rescuer
}

func (l *replica) role() role {
	switch {
	case l.office.press != nil:
		return leader
	case l.election.Polling():
		return candidate
	}
	return follower
}

// sendable is how many packets may leave the node. Only a post has any that may not.
func (o office) sendable() uint64 {
	if o.press == nil {
		return math.MaxUint64
	}
	return o.press.Released
}
