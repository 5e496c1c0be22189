package bridge

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
)

// The limits of a picture, and of what waits for one client.
const (
	maxUIDs         = 100_000
	maxPictureBytes = 64 << 20
)

// picture is the latest event for each uid, and the clients that watch it. Events may be added in any order.
type picture struct {
	mu      sync.Mutex
	entries map[string]entry
	bytes   int
	// floor is the latest place that was forgotten for room. An unknown uid's event from before may be outdated.
	floor    *tidecast.Cursor
	watchers map[*watcher]bool
	onFull   func()
}

// entry outlives its event, so that an older one with a later stale time does not come back.
type entry struct {
	uid   string
	place tidecast.Cursor
	stale time.Time
	xml   []byte
}

// watcher is what one client has still to be sent.
type watcher struct {
	ready  chan struct{}
	hangUp func()
	events [][]byte
	bytes  int
}

func newPicture(onFull func()) *picture {
	return &picture{entries: map[string]entry{}, watchers: map[*watcher]bool{}, onFull: onFull}
}

// add keeps an event unless a later one is known. Clients are sent it if it is live, or has not expired.
func (p *picture) add(event cot.Event, place tidecast.Cursor, live bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	current := time.Now().Before(event.Stale)
	e := entry{uid: cmp.Or(event.Deletes, event.UID), place: place, stale: event.Stale}
	if current {
		e.xml = event.XML
	}
	held, known := p.entries[e.uid]
	if known && place.Compare(held.place) <= 0 || !known && p.floor != nil && place.Compare(*p.floor) <= 0 {
		return
	}
	p.entries[e.uid], p.bytes = e, p.bytes+len(e.xml)-len(held.xml)
	if len(p.entries) > maxUIDs || p.bytes > maxPictureBytes {
		p.makeRoom()
	}
	if live || current || len(held.xml) > 0 {
		for w := range p.watchers {
			w.put(event.XML)
		}
	}
}

// makeRoom forgets a quarter of the picture: what has expired, and then the oldest.
func (p *picture) makeRoom() {
	now, inOrder := time.Now(), p.inOrder()
	for _, expired := range []bool{true, false} {
		for _, e := range inOrder {
			if len(p.entries) <= maxUIDs*3/4 && p.bytes <= maxPictureBytes*3/4 {
				return
			}
			if now.Before(e.stale) == expired {
				continue
			}
			if delete(p.entries, e.uid); p.floor == nil || e.place.Compare(*p.floor) > 0 {
				p.floor = &e.place
			}
			p.bytes -= len(e.xml)
			p.onFull()
		}
	}
}

func (p *picture) inOrder() []entry {
	return slices.SortedFunc(maps.Values(p.entries), func(a, b entry) int { return a.place.Compare(b.place) })
}

// watch starts a client off with every event that has not expired.
func (p *picture) watch(hangUp func()) *watcher {
	p.mu.Lock()
	defer p.mu.Unlock()
	w, now := &watcher{ready: make(chan struct{}, 1), hangUp: hangUp}, time.Now()
	for _, e := range p.inOrder() {
		if now.Before(e.stale) && e.xml != nil {
			w.put(e.xml)
		}
	}
	p.watchers[w] = true
	return w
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

// put hangs up on a client that is so far behind that the picture itself is shorter.
func (w *watcher) put(event []byte) {
	if w.bytes += len(event); w.bytes > 2*maxPictureBytes {
		w.hangUp()
		return
	}
	w.events = append(w.events, event)
	select {
	case w.ready <- struct{}{}:
	default:
	}
}
