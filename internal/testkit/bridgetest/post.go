// Package bridgetest has the stand-ins for a disk, a node and a post that the bridges' tests share.
package bridgetest

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"tidecast"
)

// ModelPost takes each publisher's updates once and in order, as a post in its first term does.
type ModelPost struct {
	numbers map[string]uint64
	t       testing.TB
	Series  map[string][]string
	Log     []string
	// AllowsGaps has it take the counters that a publisher skips for those of a branch, as a later post does.
	AllowsGaps bool
}

func NewModelPost(t testing.TB) *ModelPost {
	return &ModelPost{t: t, Series: map[string][]string{}, numbers: map[string]uint64{}}
}

var errGap = errors.New("the post has no such update before it")

func (p *ModelPost) Take(publisher string, counter uint64, body []byte) error {
	switch had := p.Series[publisher]; {
	case counter > uint64(len(had))+1 && !p.AllowsGaps:
		return errGap
	case counter > uint64(len(had)):
		had = append(had, make([]string, int(counter)-len(had)-1)...)
		p.Series[publisher], p.Log = append(had, string(body)), append(p.Log, string(body))
		p.numbers[fmt.Sprint(publisher, counter)] = uint64(len(p.Log))
	case had[counter-1] != string(body) && (had[counter-1] != "" || !p.AllowsGaps):
		p.t.Fatalf("counter %d was used for %.40q, and then for %.40q", counter, had[counter-1], body)
	}
	return nil
}

const lanes = 4

// sendingSide is the part of an outbox that its streams use.
type sendingSide interface {
	Save() error
	OpenStream(lane uint8) tidecast.Stream
	CloseStream(lane uint8)
	RenameRefused(lane uint8, post tidecast.Status)
}

// NewModelStreams joins an outbox to a post.
func NewModelStreams(outbox sendingSide, post *ModelPost) *ModelStreams {
	return &ModelStreams{lanes: outbox, Post: post}
}

// ModelStreams stands in for the streams of an outbox, one step at a time.
type ModelStreams struct {
	lanes      sendingSide
	Post       *ModelPost
	streams    [lanes]*tidecast.Stream
	unanswered [lanes][]uint64 // the updates' numbers
}

// Offer has the post take a lane's next message, and reports whether there was one.
func (s *ModelStreams) Offer(kind uint8) bool {
	if s.streams[kind] == nil {
		s.streams[kind] = new(s.lanes.OpenStream(kind))
	}
	stream := s.streams[kind]
	select {
	case body, more := <-stream.Bodies:
		if stream.Publisher.Sent++; more && s.Post.Take(stream.Publisher.Name, stream.Publisher.Sent, body) == nil {
			s.unanswered[kind] = append(s.unanswered[kind], s.Post.numbers[fmt.Sprint(stream.Publisher.Name, stream.Publisher.Sent)])
			return true
		}
		for s.Answer(kind) {
		}
		if s.HangUp(kind); more {
			s.lanes.RenameRefused(kind, tidecast.Status{Term: math.MaxUint32})
		}
		return true
	default:
		return false
	}
}

func (s *ModelStreams) Answer(kind uint8) bool {
	if len(s.unanswered[kind]) == 0 {
		return false
	}
	s.streams[kind].Report(tidecast.Attempt{Outcome: tidecast.Outcome{Verdict: tidecast.Accepted, Cursor: tidecast.Cursor{Seq: s.unanswered[kind][0]}}})
	s.unanswered[kind] = s.unanswered[kind][1:]
	return true
}

func (s *ModelStreams) HangUp(kind uint8) {
	s.lanes.CloseStream(kind)
	s.streams[kind], s.unanswered[kind] = nil, nil
}

// SendAll goes on until the outbox has nothing more to offer.
func (s *ModelStreams) SendAll() {
	for idle := 0; idle < 2; idle++ {
		_ = s.lanes.Save() // some tests have it fail
		for kind := range uint8(lanes) {
			for s.Offer(kind) || s.Answer(kind) {
				idle = 0
			}
		}
	}
}
