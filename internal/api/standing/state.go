package standing

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/crew"
	"tidecast/internal/host/sleep"
)

const (
	askGap = 250 * time.Millisecond
	// watchGap comes between two watches. In it the screen hears of any branch, by whose state it must not judge what it has.
	watchGap = time.Second
)

// nodeState has which update the node's state holds for each subject.
type nodeState struct {
	values map[string]value
	// exactAt is the update as of which it was last exact, or 0. askedAt has a later one for single subjects.
	exactAt uint64
	askedAt map[string]uint64
	partial bool
	// awaited has the subjects that are to be judged again once the state has got so far.
	awaited map[string]awaited
}

type value struct {
	seq  uint64
	name tidecast.Name
}

type awaited struct {
	seq uint64
	// since is set for an urgent update.
	since time.Time
}

func newNodeState() nodeState {
	return nodeState{values: map[string]value{}, askedAt: map[string]uint64{}, awaited: map[string]awaited{}}
}

func (s *nodeState) has(subject string) bool { return s.values[subject].seq > 0 }

func (s *nodeState) covers(subject string, seq uint64) bool {
	return seq <= max(s.exactAt, s.askedAt[subject])
}

// holds reports whether the state has a thing's update, and whether it can say.
func (s *nodeState) holds(m Mark, t Tenure) (isHeld, isKnown bool) {
	v, has := s.values[t.Subject]
	isHeld = !has && t.Cancels || has && (t.Shared || v.seq == m.Seq || v.name == m.Name)
	return isHeld, t.Subject != "" && !t.Lingers && !m.Stranded && s.covers(t.Subject, m.Seq) && (!s.partial || v.seq >= m.Seq)
}

// await reports whether the state has yet to take account of an update.
func (s *nodeState) await(u tidecast.Update) bool {
	if s.covers(u.Subject, u.Cursor.Seq) {
		return false
	}
	a := s.awaited[u.Subject]
	if a.seq = max(a.seq, u.Cursor.Seq); u.Urgent && a.since.IsZero() {
		a.since = time.Now()
	}
	if u.Urgent || s.exactAt > 0 && len(s.awaited) < mostAwaited { // the first exact state has everything judged
		s.awaited[u.Subject] = a
	}
	return true
}

const mostAwaited = 100_000

// Take is given each event of a watch of the whole state.
func (j *Judge) Take(e tidecast.Event) {
	switch s := &j.state; e.Kind {
	case tidecast.Value:
		j.takeValue(e.Update)
	case tidecast.Reset:
		j.state = newNodeState()
		j.doubtReports()
	case tidecast.Whole:
		j.releaseReports(true)
	case tidecast.Exact:
		j.due.All = j.due.All || s.exactAt == 0 || s.partial != e.Partial || len(s.awaited) >= mostAwaited
		s.exactAt, s.partial = e.Cursor.Seq, e.Partial
		j.releaseReports(true)
		for subject := range s.awaited {
			j.settle(subject)
		}
		for subject, at := range s.askedAt {
			if at <= s.exactAt {
				delete(s.askedAt, subject)
			}
		}
	}
}

func (j *Judge) takeValue(u tidecast.Update) {
	s := &j.state
	if _, is := s.awaited[u.Subject]; !is && s.exactAt > 0 && len(s.awaited) < mostAwaited {
		s.awaited[u.Subject] = awaited{}
	}
	if strings.HasPrefix(u.Subject, crew.Prefix) {
		j.holdReport(u)
	} else if delete(s.values, u.Subject); !u.Removes {
		s.values[u.Subject] = value{u.Cursor.Seq, u.Name}
	}
}

func (j *Judge) settle(subject string) {
	if j.state.covers(subject, j.state.awaited[subject].seq) {
		delete(j.state.awaited, subject)
	}
	j.due.Subjects[subject] = true
	j.settleEarly(subject)
}

// overdue is the subject of an urgent update that the watch has said nothing of, as it does if that changes nothing. It may be empty.
func (j *Judge) overdue() string {
	j.releaseReports(false)
	for subject, a := range j.state.awaited {
		if j.state.exactAt > 0 && !a.since.IsZero() && time.Since(a.since) >= askGap {
			return subject
		}
	}
	return ""
}

// TakeAnswer is given the exact state of one subject. If that differs from what the watch has said, the watch has more to say.
func (j *Judge) TakeAnswer(subject string, answer tidecast.State) {
	var seq uint64
	for _, u := range answer.Values {
		if u.Subject == subject {
			seq = u.Cursor.Seq
		}
	}
	if seq == j.state.values[subject].seq+j.crews.seqOf(subject) {
		j.state.askedAt[subject] = answer.Cursor.Seq
		j.settle(subject)
	}
}

// Node is the part of a client that reads the state.
type Node interface {
	Watch(ctx context.Context, prefix string, take func(tidecast.Event) error) error
	State(ctx context.Context, prefix string) (tidecast.State, error)
}

var errReset = errors.New("the state starts afresh")

// Follow keeps a judge up with its node's state until ctx ends. with lends it the judge. The screen's readers tell of any trouble.
func Follow(ctx context.Context, node Node, with func(func(*Judge))) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() {
		for running := true; running; running = sleep.For(ctx, watchGap) {
			_ = node.Watch(ctx, "", func(e tidecast.Event) error {
				if e.Kind == tidecast.Reset {
					return errReset
				}
				with(func(j *Judge) { j.Take(e) })
				return nil
			})
			with(func(j *Judge) { j.Take(tidecast.Event{Kind: tidecast.Reset}) })
		}
	})
	for sleep.For(ctx, askGap) {
		var subject string
		if with(func(j *Judge) { subject = j.overdue() }); subject == "" {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, watchGap)
		if answer, err := node.State(asking, subject); err == nil {
			with(func(j *Judge) { j.TakeAnswer(subject, answer) })
		}
		cancel()
	}
}
