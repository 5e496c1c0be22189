package livemap

import (
	"context"
	"encoding/base64"
	"log"

	"tidecast"
)

// A tablet that is enrolled anew must not send or acknowledge in its new name what its last holder, who may be a thief, left here.
// So all that waits is for one member, who is known by the node's key.

// formerly is the fate of a part that was waiting when its tablet became another member.
const formerly tidecast.Fate = "former"

func (a *atlas) member() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.board.member
}

// confirmMember is due before the node is given anything. It returns who that is, which is empty if no node has ever said.
func (f follower) confirmMember(ctx context.Context) (string, error) {
	if f.atlas.member() == "" {
		return "", nil
	}
	status, err := f.node.status(ctx)
	f.atlas.mu.Lock()
	defer f.atlas.mu.Unlock()
	f.atlas.learnMember(status)
	return f.atlas.board.member, err
}

// learnMember has a new crew read and acknowledge the orders for itself.
func (a *atlas) learnMember(s tidecast.Status) {
	b, key := &a.board, base64.StdEncoding.EncodeToString(s.Key)
	if key == "" || key == b.member {
		return
	} else if b.member != "" {
		log.Print("the node is another member than before: what waited to be sent or acknowledged is dropped")
		a.picture.BecomeMember(s.Number)
		a.allDue = true
		for _, seen := range b.alerts {
			if seen.isOrder() && seen.Alarm == nil && seen.Astray != withdrawn { // the picture gives it again
				b.forget(seen.Key)
			} else if seen.Owed != "" || seen.Receipt != "" {
				seen.Owed, seen.Receipt = "", ""
				b.put(seen)
			}
		}
		b.version++
	}
	b.member, b.changed = key, nil
}

// keepFor gives a member the messages that are nobody's, and ends those of any other.
func (o *outbox) keepFor(member string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range o.messages {
		m := &o.messages[i]
		if member == "" || m.Member == member || !m.waits() {
			continue
		}
		for i, p := range m.Parts {
			if m.Member != "" && p.waits() {
				m.Parts[i] = part{progress: progress{Fate: formerly}}
			}
		}
		m.Member = member
		o.unsaved = o.save(o.messages, *m)
	}
}
