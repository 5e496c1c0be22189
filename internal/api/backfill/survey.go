package backfill

import (
	"context"
	"time"
)

// Value is the latest update of a subject.
type Value struct {
	Subject string
	Seq     uint64
	// Add puts it in the picture, where it stays unread: it is added again when the history gets there.
	Add func()
}

// Watched is a picture, and the state of its node.
type Watched interface {
	// Unread is as in Source.
	Unread() Set
	// Watch hands over values as the node learns them, and returns the update as of which they are exact. It returns 0 if
	// they are reset or cut short. It leaves out urgent updates, which have their own reader, and subjects that have gone,
	// since a watch does not say by which update.
	Watch(ctx context.Context, take func(Value)) (exact uint64)
}

// Survey gives a picture the latest update of each subject whenever it has passed over much, until ctx ends. Those are a
// few seconds' worth of a history that may take hours. The Reader must still read that, for what has no subject.
func Survey(ctx context.Context, picture Watched) {
	for exact := uint64(0); rest(ctx, 1); {
		if picture.Unread().Without(Span{Through: exact}).spans.Count() <= StepUpdates {
			continue
		}
		s := survey{picture: picture, ahead: map[string]Value{}}
		exact = picture.Watch(ctx, s.take)
		s.look()
		exact = min(exact, s.passed)
		rest(ctx, restTicks)
	}
}

// survey adds only what the picture has passed over. So that never holds more than its own cursors answer for, if the stream leaves a branch.
type survey struct {
	picture  Watched
	unread   Set
	lookedAt time.Time
	// ahead has the values after update passed, which the picture may read in order, or may yet pass over.
	ahead  map[string]Value
	passed uint64
}

func (s *survey) take(v Value) {
	if time.Since(s.lookedAt) >= tick {
		s.look()
	}
	s.sort(v)
}

func (s *survey) look() {
	if s.unread, s.lookedAt = s.picture.Unread(), time.Now(); !s.unread.IsEmpty() && s.unread.newest(1).Through > s.passed {
		s.passed = s.unread.newest(1).Through
		for _, v := range s.ahead {
			s.sort(v)
		}
	}
}

func (s *survey) sort(v Value) {
	if v.Seq > s.passed {
		s.ahead[v.Subject] = v
	} else if delete(s.ahead, v.Subject); len(s.unread.spans.Within(Set{}.With(Span{v.Seq - 1, v.Seq}).spans)) > 0 {
		v.Add()
	}
}
