package picture

import (
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
)

const (
	askGap = 250 * time.Millisecond
	// Past mostAwaited subjects, all are judged again.
	mostAwaited = 100_000
)

// nodeState has which update the node's state holds for each subject. The node bounds their number.
type nodeState struct {
	values map[string]stateValue
	// urgent has the numbers of the urgent ones among those.
	urgent map[uint64]bool
	// wholeAt is the update as of which it last had every subject, or 0. askedAt has a later one for single subjects.
	wholeAt uint64
	askedAt map[string]uint64
	partial bool
	// isWhole says that it has given every subject, isDated that it has said as of when, and isExact that it then had no later values.
	isWhole, isDated, isExact bool
	// awaited has the subjects that are to be judged again once the state has got so far.
	awaited map[string]awaited
	// edition changes when the picture has dropped the state, and so needs a new watch.
	edition int
}

type stateValue struct {
	seq  uint64
	name tidecast.Name
}

type awaited struct {
	seq uint64
	// since is set for an urgent update.
	since time.Time
}

func newNodeState() nodeState {
	return nodeState{values: map[string]stateValue{}, urgent: map[uint64]bool{}, askedAt: map[string]uint64{}, awaited: map[string]awaited{}}
}

func (s *nodeState) afresh() nodeState {
	fresh := newNodeState()
	fresh.edition = s.edition + 1
	return fresh
}

func (s *nodeState) asOf(subject string) uint64 { return max(s.wholeAt, s.askedAt[subject]) }

// verdictOn reports false if the state cannot say. One that lacks some updates speaks only of those before its value.
func (s *nodeState) verdictOn(subject string) (*Word, bool) {
	held, has := s.values[subject]
	v := &Word{Kind: verdict, UID: subject}
	if v.Cursor.Seq, v.Name, v.Removes = s.asOf(subject), held.name, !has; s.partial {
		v.Cursor.Seq = min(v.Cursor.Seq, held.seq)
	}
	return v, v.Cursor.Seq > 0 && v.Cursor.Seq >= held.seq
}

// await is for an update that the state may have yet to take account of.
func (s *nodeState) await(u tidecast.Update) {
	if u.Cursor.Seq <= s.asOf(u.Subject) {
		return
	}
	a := s.awaited[u.Subject]
	if a.seq = max(a.seq, u.Cursor.Seq); u.Urgent && a.since.IsZero() {
		a.since = time.Now()
	}
	if u.Urgent || len(s.awaited) < mostAwaited {
		s.awaited[u.Subject] = a
	}
}

// ReadEvent is Read for an event of a watch. A removal there is no update: it says only that the state lacks the subject.
func ReadEvent(e tidecast.Event) Reading {
	if e.Kind != tidecast.Value || e.Removes {
		return Reading{Update: e.Update}
	}
	if e.Sender != "" && !e.Stamp.IsZero() { // the state keeps its doubt until a post has settled that, and no longer
		e.MayRepeat = e.Unjudged
	}
	r := Read(e.Update)
	if r.common.FromState = e.Sender != ""; r.common.FromState {
		words := r.Words
		if !e.Urgent && e.Stamp.IsZero() {
			r.Words = nil
		}
		for _, w := range words {
			if held := *w; w.Kind != Message && w.Kind != caption {
				held.FromState = true
				r.Words = append(r.Words, &held)
			} else if !e.Urgent && e.Stamp.IsZero() {
				r.Words = append(r.Words, w)
			}
		}
	}
	return r
}

// Take is given each event of a watch of the whole state, with what ReadEvent has made of it.
func (p *Picture) Take(e tidecast.Event, r Reading) {
	p.mu.Lock()
	defer p.unlock()
	p.take(e, r)
}

func (p *Picture) take(e tidecast.Event, r Reading) {
	switch s := &p.state; e.Kind {
	case tidecast.Reset:
		p.state = s.afresh()
	case tidecast.Value:
		if _, is := s.awaited[e.Subject]; !is && len(s.awaited) < mostAwaited {
			s.awaited[e.Subject] = awaited{}
		}
		delete(s.urgent, s.values[e.Subject].seq)
		if delete(s.values, e.Subject); e.Removes {
			return
		} else if e.Urgent {
			s.urgent[e.Cursor.Seq] = true
		}
		s.values[e.Subject] = stateValue{e.Cursor.Seq, r.Name}
		if r.Sender != "" {
			p.replaceStatesReport(r)
		}
		p.add(r)
	case tidecast.Whole, tidecast.Exact:
		if s.isWhole = true; e.Kind == tidecast.Whole && e.Cursor.Seq <= s.wholeAt {
			return
		}
		p.noteTip(e.Cursor)
		s.isDated, s.isExact = true, e.Kind == tidecast.Exact
		isAllDue := s.wholeAt == 0 || s.partial != e.Partial || len(s.awaited) >= mostAwaited
		if s.wholeAt, s.partial = e.Cursor.Seq, e.Partial; isAllDue {
			p.Clock.isDueKnown = false
			p.awaitAll()
		}
		for subject := range s.awaited {
			p.settle(subject)
		}
		for subject, at := range s.askedAt {
			if at <= s.wholeAt {
				delete(s.askedAt, subject)
			}
		}
	}
}

// HasState reports that the watch has given a subject, or has shown that the state lacks it.
func (p *Picture) HasState(subject string) bool {
	p.mu.Lock()
	defer p.unlock()
	return p.state.isWhole || p.state.values[subject].seq > 0
}

// Holding is not known while the state lacks some updates.
func (p *Picture) Holding(seq uint64) backfill.Holding {
	p.mu.Lock()
	defer p.unlock()
	return backfill.Holding{IsKnown: p.state.isDated && !p.state.partial, IsHeld: p.state.urgent[seq], AsOf: p.state.wholeAt}
}

// IsOutOfTurn reports a word that may have come into the stream after its own end.
func (w *Word) IsOutOfTurn() bool {
	return w.Recovered || !w.Stamp.IsZero() && (w.Superseded || w.Unjudged)
}

// HoldingOf is for an update that is to ring. The end of one that is out of turn is among the urgent updates before it, and in the state.
func (p *Picture) HoldingOf(seq uint64, isOutOfTurn bool) backfill.Holding {
	h := p.Holding(seq)
	p.WithPlace(func(place *backfill.Place) {
		h.LacksEarlier = isOutOfTurn && backfill.SeqOf(place.Orders.Cursor) < seq && (!h.IsKnown || h.AsOf < seq)
	})
	return h
}

// replaceStatesReport drops what the state has said of a crew's subject before, since it may go back to an earlier report.
func (p *Picture) replaceStatesReport(r Reading) {
	p.rewrite(keyOfSubject(r.Subject), func(w *Word) bool { return (w.FromState || w.Kind == verdict) && w.Name != r.Name }, nil)
}

// awaitAll is for every subject that has ever had a word.
func (p *Picture) awaitAll() {
	p.store.each(func(key Key, _ heading) {
		if key[:1] == linkKeys {
			key = key[1:]
		}
		if _, is := p.state.awaited[key.UID()]; !is && key[:1] == subjectKeys {
			p.state.awaited[key.UID()] = awaited{}
		}
	})
}

func (p *Picture) settle(subject string) {
	if p.state.awaited[subject].seq <= p.state.asOf(subject) {
		delete(p.state.awaited, subject)
	}
	p.reconcile(subject)
	p.store.evict()
}

// overdue is the subject of an urgent update that the watch has said nothing of, as it does if that changes nothing. It may be empty.
func (p *Picture) overdue() string {
	p.mu.Lock()
	defer p.unlock()
	for subject, a := range p.state.awaited {
		if p.state.isExact && !a.since.IsZero() && time.Since(a.since) >= askGap {
			return subject
		}
	}
	return ""
}

// TakeAnswer is given the exact state of one subject. If that differs from what the watch has said, the watch has more to say.
func (p *Picture) TakeAnswer(subject string, answer tidecast.State) {
	p.mu.Lock()
	defer p.unlock()
	var seq uint64
	for _, u := range answer.Values {
		if u.Subject == subject {
			seq = u.Cursor.Seq
		}
	}
	if p.state.isExact && seq == p.state.values[subject].seq {
		p.state.askedAt[subject] = answer.Cursor.Seq
		p.settle(subject)
	}
}
