package ledger

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
)

// say has a post accept an offer, and tries again for as long as it is told to.
func (s *story) say(post int, offer Offer) Outcome {
	s.t.Helper()
	for deadline := s.now + time.Minute; ; {
		var outcome *Outcome
		offer.Done = func(_ time.Duration, o Outcome) { outcome = &o }
		s.nodes[post].ledger.Offer(s.now, offer)
		s.nodes[post].step()
		if s.await("an outcome", time.Minute, func() bool { return outcome != nil }); outcome.Verdict == Accepted {
			return *outcome
		} else if outcome.RetryAfter == 0 || s.now > deadline {
			s.t.Fatalf("%q: %+v", offer.Body, outcome)
		}
		s.run(outcome.RetryAfter)
	}
}

// sayAll offers them at once, and again those that may be retried. It returns their last outcomes.
func (s *story) sayAll(post int, offers []Offer) []Outcome {
	s.t.Helper()
	outcomes := make([]Outcome, len(offers))
	for deadline, first := s.now+time.Minute, true; s.now < deadline; first = false {
		open, offered := 0, 0
		for i, offer := range offers {
			if first || outcomes[i].Verdict != Accepted && outcomes[i].RetryAfter > 0 {
				open, offered = open+1, offered+1
				offer.Skips, offer.Done = false, func(_ time.Duration, o Outcome) { outcomes[i], open = o, open-1 }
				s.nodes[post].ledger.Offer(s.now, offer)
			}
		}
		if offered == 0 {
			break
		}
		s.nodes[post].step()
		s.await("the outcomes", time.Minute, func() bool { return open == 0 })
		s.run(50 * time.Millisecond)
	}
	return outcomes
}

func valueOf(publisher byte, counter uint64, subject, value string) Offer {
	return Offer{Publisher: PublisherID{'v', publisher}, Counter: counter, Resumes: true, Skips: true, Body: []byte(value), Label: packet.Label{Subject: subject, Removes: value == ""}}
}

// stateAt is a node's exact state, by subject.
func (s *story) stateAt(id int) map[string]Update {
	s.t.Helper()
	state, watch := map[string]Update{}, &Watch{OnlyExact: true}
	s.await("an exact state", time.Minute, func() bool {
		news := s.nodes[id].ledger.ReadTable(watch, Touch{}, nil)
		for u := range news.Updates() {
			state[u.Label.Subject] = u
		}
		return news.Exact
	})
	return state
}

func (s *story) streamAt(id int) []Update {
	s.t.Helper()
	var updates []Update
	for after := (Cursor{}); ; after = updates[len(updates)-1].Cursor {
		more, err := s.nodes[id].ledger.Read(after, 100_000, nil)
		if must(s.t, err); len(more) == 0 {
			return updates
		}
		updates = append(updates, more...)
	}
}

func TestAnUpdateKeepsItsNameWhenItIsRetriedOrRecovered(t *testing.T) {
	s := threeIslands(t)
	sos := valueOf(3, 1, "crews/boat/sos", "help")
	sos.Label.Sender, sos.Label.Sent, sos.Alike = "boat", time.UnixMilli(1), true
	for _, offer := range []Offer{valueOf(1, 1, "retried", "go"), valueOf(2, 1, "recovered", "go"), sos} {
		s.say(0, offer)
	}
	s.run(time.Second)
	before := s.stateAt(1)
	s.takeOver(3)
	sos.Label.Sent = time.UnixMilli(2)
	s.say(3, sos)
	s.say(3, valueOf(1, 1, "retried", "go"))
	s.say(3, valueOf(1, 2, "", "go"))
	s.say(3, valueOf(1, 3, "", "go"))
	s.partition()
	s.run(20 * time.Second)
	after, stream := s.stateAt(1), s.streamAt(1)
	if len(before) != 3 || !after["recovered"].Recovered || after["retried"].Recovered {
		t.Fatalf("the state was %v, and is %v", before, after)
	}
	for subject, u := range before {
		if now := after[subject]; u.Name != now.Name || u.Name != stream[now.Cursor.Seq-1].Name || u.Cursor == now.Cursor {
			t.Errorf("%s was %v at %v, and is %v at %v", subject, u.Name, u.Cursor, now.Name, now.Cursor)
		}
	}
	for i, u := range stream {
		if u.Name.IsZero() || slices.ContainsFunc(stream[:i], func(other Update) bool { return other.Name == u.Name }) {
			t.Errorf("update %d has no name of its own: %v", u.Cursor.Seq, u.Name)
		}
	}
}
