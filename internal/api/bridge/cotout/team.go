package cotout

import (
	"sync"
	"time"

	"tidecast/internal/base/cot"
)

const (
	// copyPatience is how long a message waits for its next copy.
	copyPatience = 100 * time.Millisecond
	// A message for over mostMembers of a team or role goes to that by its name. Any other names up to mostNameBytes in each report.
	mostMembers, mostNameBytes = 16, 8 << 10
)

// teamPost makes one report of the copies that ATAK sends of a message to a team, a role or a group. There is one for each member,
// and each lists them all, so on a large site they would hold up an SOS for many minutes.
type teamPost struct {
	send func(cot.Event)

	mu      sync.Mutex
	message cot.Event
	// to has the members that it is yet to be sent to. toRoom says that it has gone to them all.
	to     []string
	bytes  int
	toRoom bool
	due    *time.Timer
}

// add takes any chat message, so that all keep their order.
func (p *teamPost) add(e cot.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isCopy := len(e.To) > 0 && e.Partner == ""
	if !isCopy || e.UID != p.message.UID || e.Remarks != p.message.Remarks {
		p.sendHeld()
		p.message, p.toRoom = e, false
	}
	if !isCopy {
		p.send(e)
		return
	}
	for _, member := range e.To {
		if p.toRoom {
			return
		}
		if p.to, p.bytes = append(p.to, member), p.bytes+len(member)+len(`<dest callsign=""/>`); len(p.to) > mostMembers && e.RoomAddress() != "" {
			p.to, p.toRoom = []string{e.RoomAddress()}, true
		}
		if p.toRoom || p.bytes > mostNameBytes {
			p.sendHeld()
		}
	}
	if p.due != nil {
		p.due.Stop()
	}
	p.due = time.AfterFunc(copyPatience, p.flush)
}

func (p *teamPost) flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sendHeld()
}

func (p *teamPost) isHolding() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.to) > 0
}

func (p *teamPost) sendHeld() {
	if len(p.to) > 0 {
		p.send(p.message.Readdressed(p.to))
	}
	p.to, p.bytes = nil, 0
}
