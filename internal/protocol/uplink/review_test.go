package uplink

import (
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

// searchedStream is a post that has no report, and counts the searches of its index.
type searchedStream struct {
	Stream
	searches int
}

func (*searchedStream) ValueSizes(string) (map[string]int, bool) { return nil, true }
func (*searchedStream) Leads() bool                              { return true }
func (*searchedStream) Shuns(*site.Member) bool                  { return false }
func (s *searchedStream) Locate(time.Duration, ledger.PublisherID) (ledger.Cursor, bool) {
	s.searches++
	return ledger.Cursor{}, false
}

func TestOneTurnOfTheGateDoesNotSearchForEveryRefusedReport(t *testing.T) {
	const crews = 6000
	stream := new(searchedStream)
	g := gate{Config: &Config{Stream: stream}}
	for range crews {
		refused := &arrival{id: 1, retryAt: time.Hour}
		g.order = append(g.order, &line{sender: new(site.Member), arrivals: []*arrival{refused}, byID: map[ID]*arrival{1: refused}})
	}
	if g.review(time.Second); len(g.order) != crews {
		t.Fatalf("only %d still wait", len(g.order))
	}
	if stream.searches > crews/10 {
		t.Errorf("one turn made %d searches", stream.searches)
	}
	for i := crews / 10; i < crews; i += 2 {
		g.order[i].arrivals[0].heardAt = -abandoned
	}
	for now := time.Second; g.reviewed > 0; g.review(now) {
		if g.due <= now {
			t.Fatal("it takes no rest")
		}
		now = g.due
	}
	if left := crews - crews*9/10/2; len(g.order) != left || stream.searches != left {
		t.Errorf("a whole review made %d searches and left %d waiting, want %d of each", stream.searches, len(g.order), left)
	}
}

// takingStream counts an offer as a search, and leaves it open.
type takingStream struct{ searchedStream }

func (*takingStream) Epoch() uint64                       { return 0 }
func (*takingStream) HasRead(uint64) bool                 { return true }
func (s *takingStream) Offer(time.Duration, ledger.Offer) { s.searches++ }

func TestOneSendersBacklogIsOfferedInShortTurns(t *testing.T) {
	stream, l := new(takingStream), &line{sender: new(site.Member), byID: map[ID]*arrival{}}
	g := gate{Config: &Config{Stream: stream}, order: []*line{l}, runs: runs{byKey: map[string]*runNumbers{"": {}}}}
	for id := range ID(windowReports) {
		a := &arrival{id: id + 1, premise: premise{After: id}, retryAt: time.Second}
		l.arrivals, l.byID[a.id] = append(l.arrivals, a), a
	}
	for now := time.Second; now < time.Second+reviewGap; now = g.due {
		stream.searches = 0
		if g.review(now); stream.searches > 2*turnReports {
			t.Fatalf("one turn made %d searches", stream.searches)
		}
	}
	if !l.byID[windowReports].offered {
		t.Error("one review did not come to the last report")
	}
}

// lackingStream is a post whose term began at packet 100, and which lacks all before that.
type lackingStream struct {
	takingStream
	last ledger.Offer
}

func (*lackingStream) LastMark() packet.Origin                 { return packet.Origin{Seq: 100} }
func (*lackingStream) Missing(from uint64) uint64              { return from }
func (*lackingStream) HasRead(from uint64) bool                { return from >= 100 }
func (*lackingStream) Continues(_, _ uint64) bool              { return true }
func (s *lackingStream) Offer(_ time.Duration, o ledger.Offer) { s.last = o }

func TestAReportIsNewOnlyIfNoHoleCanHideIt(t *testing.T) {
	for about, c := range map[string]struct {
		heading
		isNew bool
	}{
		"first sent in this term":       {heading{Since: 5}, true},
		"kept by a relay since another": {heading{Since: 5, premise: premise{Epoch: 7}}, false},
		"sent again":                    {heading{Since: 5, Asks: true}, false},
		"queued after the hole":         {heading{Since: 100, Asks: true}, true},
	} {
		stream := new(lackingStream)
		g := gate{Config: &Config{Stream: stream, Allowed: true}}
		c.ID, c.Count, c.Urgent = 1, 1, true
		if g.take(0, &piece{heading: c.heading, sender: new(site.Member), data: []byte{0}}); stream.last.Counter != 1 || stream.last.New != c.isNew {
			t.Errorf("%s: it is offered as %+v", about, stream.last)
		}
	}
}
