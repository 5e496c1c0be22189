// Package screentest plays random shifts to a screen, such as the map or ATAK's bridge, and knows what it must show in the end.
package screentest

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/bridgetest"
)

// fact is an update, and the truth about it.
type fact struct {
	tidecast.Update
	// turn is the true order. It puts up an order, a call or a marker with those words, if they are set.
	turn                int
	order, call, marker string
	// outlasts says that it is an order which its subject's next update does not end.
	outlasts bool
	// does has what it does to the things that go by ids.
	does map[string]string
}

// site is one history, and its state, which it works out as plainly as it can.
type site struct {
	*rand.Rand
	turns  *int
	term   uint32
	now    time.Time
	stream []fact
	state  map[string]fact
	// delayed are reports that a neighbour will bring later.
	delayed []fact
}

func (s *site) branch(term uint32) *site {
	return &site{Rand: s.Rand, turns: s.turns, term: term, now: s.now, stream: slices.Clone(s.stream), state: maps.Clone(s.state)}
}

// pass makes a packet with no update.
func (s *site) pass(span time.Duration) {
	s.now = s.now.Add(span)
	maps.DeleteFunc(s.state, func(_ string, f fact) bool { return f.Expires > 0 && !f.Time.Add(f.Expires).After(s.now) })
}

func (s *site) publish(f fact) {
	if f.Cursor = bridgetest.Place(s.term, uint64(len(s.stream)+1)); !f.Recovered {
		f.Time = s.now
	}
	isLate := f.Subject != "" && slices.ContainsFunc(s.stream, func(old fact) bool { return old.Subject == f.Subject && old.turn > f.turn })
	f.Superseded = isLate && f.Sender == ""
	if s.stream = append(s.stream, f); f.Subject != "" && !isLate {
		if s.state[f.Subject] = f; f.Removes {
			delete(s.state, f.Subject)
		}
	}
	s.pass(0)
}

// recoverFrom publishes again what a lost branch had after so many updates.
func (s *site) recoverFrom(lost *site, shared int) {
	for _, f := range lost.stream[shared:] {
		f.Recovered, f.Origin = true, f.Cursor
		s.publish(f)
	}
}

// hideBehindARetry publishes a value, and an older one of its subject that the post takes for the later.
func (s *site) hideBehindARetry() fact {
	var value, retry fact
	for value.Subject == "" || value.Subject != retry.Subject || value.outlasts || value.Sender != "" || retry.Removes || strings.HasPrefix(value.Subject, "ended/") {
		value, retry = s.draw(), s.draw()
	}
	if s.pass(time.Second); s.IntN(2) == 0 {
		s.publish(value)
		value = s.stream[len(s.stream)-1]
		s.publish(retry)
	} else {
		s.publish(retry)
		value.Recovered, value.Origin, value.Time = true, bridgetest.Place(s.term+1, uint64(len(s.stream))), s.now
		s.publish(value)
	}
	return value
}

func (s *site) work(steps int) {
	for range steps {
		switch s.pass(time.Duration(1+s.IntN(20)) * time.Second); s.IntN(16) {
		case 0: // the post's clock is put wrong, or right
			s.pass(time.Duration(s.IntN(7200)-3600) * time.Second)
		case 1:
			for _, f := range s.delayed {
				s.publish(f)
			}
			s.delayed = nil
		}
		if f := s.draw(); f.Sender != "" && s.IntN(5) == 0 {
			s.delayed = append(s.delayed, f)
			s.publish(s.blank())
		} else {
			s.publish(f)
		}
	}
}

func (s *site) blank() (f fact) {
	*s.turns++
	f.turn = *s.turns
	binary.BigEndian.PutUint64(f.Name[:], uint64(f.turn))
	return f
}

func (s *site) draw() fact {
	f := s.blank()
	words := func(kind string) string { return fmt.Sprint(kind, " ", f.turn) }
	switch s.IntN(10) {
	case 0, 1:
		f.order, f.Urgent, f.Subject, f.Expires = words("order"), true, fmt.Sprint("orders/", s.IntN(6)), time.Duration(s.IntN(3))*time.Minute
		f.Body = []byte(f.order)
	case 2:
		f.order, f.Urgent, f.outlasts = words("order"), true, true
		if f.Body = []byte(f.order); s.IntN(3) > 0 {
			f.Subject, f.Body = "mqtt/all", fmt.Appendf(nil, `{"topic":"all","text":%q}`, f.order)
		}
	case 3:
		f.Subject, f.Removes, f.Urgent = fmt.Sprint([]string{"orders/", "markers/"}[s.IntN(2)], s.IntN(6)), true, s.IntN(2) == 0
	case 4:
		f.marker, f.Subject, f.Expires = words("marker"), fmt.Sprint("markers/", s.IntN(6)), time.Duration(s.IntN(2))*time.Minute
		f.Body = fmt.Appendf(nil, `{"type":"Feature","id":"%s-%d","properties":{"name":%q},"geometry":{"type":"Point","coordinates":[5,51]}}`, f.Subject, s.IntN(2), f.marker)
	case 5, 6:
		if len(s.stream) > 0 {
			f.Subject, f.Body = "ended/"+s.stream[len(s.stream)-1-s.IntN(min(len(s.stream), 12))].Name.String(), []byte("It has ended.")
		}
	default:
		report := crew.Report{Kind: crew.Safe}
		if s.IntN(3) > 0 {
			f.call = words("call")
			report = crew.Report{Kind: crew.SOS, Text: f.call, At: crew.Place{Lat: 51, Lon: 5}}
		}
		f.Sender, f.Urgent, f.Body = fmt.Sprint("Boat ", s.IntN(3)), true, report.Encode()
		f.Subject, f.Sent = crew.Subject(f.Sender, crew.SOS), s.now.Add(time.Duration(s.IntN(5)/4)*time.Hour)
	}
	return f
}

// picture is what stands.
func (s *site) picture() (p Picture) {
	p.Drawn = slices.Collect(maps.Values(s.things()))
	for _, f := range s.stream {
		if _, isEnded := s.state["ended/"+f.Name.String()]; isEnded || f.Again || !f.outlasts && s.state[f.Subject].Name != f.Name {
			continue
		}
		p.Orders, p.Drawn = append(p.Orders, f.order), append(p.Drawn, f.call, f.marker)
	}
	return p
}
