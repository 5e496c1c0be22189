package bridge

import (
	"slices"
	"time"

	"tidecast/internal/api/cot"
)

// watch starts a client off with all that is addressed to everybody.
func (p *picture) watch(hangUp func()) *watcher {
	p.mu.Lock()
	defer p.mu.Unlock()
	w, now := &watcher{ready: make(chan struct{}, 1), hangUp: hangUp}, time.Now()
	for _, t := range p.inOrder() {
		w.show(now, t)
	}
	p.watchers[w] = true
	return w
}

// name notes a client's uid and callsign, and sends what is addressed to those.
func (p *picture) name(w *watcher, names ...string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.Equal(names, w.names) {
		return
	}
	before, now := w.names, time.Now()
	w.names = names
	for _, t := range p.inOrder() {
		old, _ := t.latestFor(before)
		if latest, _ := t.latestFor(names); latest != old || t.retractionFor(names) != t.retractionFor(before) {
			w.show(now, t)
		}
	}
}

func (p *picture) leave(w *watcher) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.watchers, w)
}

func (p *picture) tell(w *watcher, event []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w.put(event)
}

func (p *picture) take(w *watcher) (events [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	events, w.events, w.bytes = w.events, nil, 0
	return events
}

// watcher is what one client has still to be sent.
type watcher struct {
	names  []string
	ready  chan struct{}
	hangUp func()
	events [][]byte
	bytes  int
}

// show sends what makes a thing right on a client, whatever that has held before.
func (w *watcher) show(now time.Time, t *thing) {
	switch latest, notice := t.latestFor(w.names); {
	case latest != nil && latest.stands(now):
		if w.put(latest.XML); notice != nil {
			w.put(notice.XML)
		}
	case t.retractionFor(w.names) != nil:
		w.put(t.retraction.XML)
	case latest != nil && now.Before(t.shownUntil):
		w.put(cot.Withdrawal(now, latest.Event))
	}
}

// put hangs up on a client that is so far behind that the picture itself is shorter.
func (w *watcher) put(event []byte) {
	if w.bytes += len(event); w.bytes > 2*maxPictureBytes {
		w.hangUp()
		return
	}
	w.events = append(w.events, event)
	wake(w.ready)
}
