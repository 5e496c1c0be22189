package bridge

import (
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

// alarmLife is how long past its stale time an alarm that nobody cancels is still served.
const alarmLife = 24 * time.Hour

// picture is the latest word on each uid, and the clients that watch it. Events may be added in any order.
type picture struct {
	mu     sync.Mutex
	things map[string]*thing
	bytes  int
	// floor is the latest place that was forgotten for room. An unknown uid's event from before may be outdated.
	floor    *tidecast.Cursor
	watchers map[*watcher]bool
	onFull   func()
}

// thing is one uid. It outlives its events, so that an older one with a later stale time does not come back.
type thing struct {
	uid string
	// words has the latest event, and the latest notice of a lost connection, for each list of addressees.
	words []*word
	place tidecast.Cursor // of the latest
	// lastStale is the latest stale time of any of its events. Until then a client may be showing one as live.
	lastStale time.Time
}

type word struct {
	cot.Event
	place tidecast.Cursor
}

// stands reports whether every client should have the event. A removal stands for good: a client
// keeps its markers across a restart, and nothing tells which removals it has missed.
func (w *word) stands(now time.Time) bool {
	return w.Deletes != "" || w.IsCancel() || w.Archived || now.Before(w.Stale) || w.IsAlarm() && now.Before(w.Stale.Add(alarmLife))
}

// latestFor returns the last event that a client may see, and the notice that greys it out, if that is later.
func (t *thing) latestFor(names []string) (event, notice *word) {
	for _, w := range t.words {
		latest := &event
		if w.Disconnects != "" {
			latest = &notice
		}
		if cot.IsFor(w.To, names) && (*latest == nil || w.place.Compare((*latest).place) > 0) {
			*latest = w
		}
	}
	if event != nil && notice != nil && notice.place.Compare(event.place) < 0 {
		return event, nil
	}
	return event, notice
}

// keep does nothing if a later word of the same kind is known.
func (t *thing) keep(w *word) {
	i := slices.IndexFunc(t.words, func(held *word) bool { return held.Disconnects == w.Disconnects && slices.Equal(held.To, w.To) })
	if i < 0 {
		t.words = append(t.words, w)
	} else if w.place.Compare(t.words[i].place) > 0 {
		t.words[i] = w
	}
	if w.place.Compare(t.place) > 0 {
		t.place = w.place
	}
}

func (t *thing) size() (bytes int) {
	for _, w := range t.words {
		bytes += len(w.XML)
	}
	return bytes
}

func newPicture(onFull func()) *picture {
	return &picture{things: map[string]*thing{}, watchers: map[*watcher]bool{}, onFull: onFull}
}

// add brings the clients up to date with an event. One that is live goes to them whatever the tablet's
// clock says. Others go only if they stand, since ATAK times an event's life from its arrival.
func (p *picture) add(event cot.Event, place tidecast.Cursor, live bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, added, t := time.Now(), &word{event, place}, p.things[event.Subject()]
	if t == nil && p.floor != nil && place.Compare(*p.floor) <= 0 {
		return
	} else if t == nil {
		t = &thing{uid: event.Subject()}
		p.things[t.uid] = t
	}
	size, wasShown := t.size(), now.Before(t.lastStale)
	if event.UID == t.uid && event.Stale.After(t.lastStale) {
		t.lastStale = event.Stale
	}
	t.keep(added)
	for w := range p.watchers {
		switch latest, notice := t.latestFor(w.names); {
		case added == notice && (live || latest != nil):
			w.put(notice.XML)
		case added == latest && live:
			w.put(latest.XML)
		case added == latest, latest != nil && !latest.stands(now) && !wasShown:
			w.show(now, t)
		}
	}
	if p.bytes += t.size() - size; len(p.things) > maxUIDs || p.bytes > maxPictureBytes {
		p.makeRoom(now)
	}
}

// makeRoom forgets a quarter of the picture: what has expired, and then the oldest.
func (p *picture) makeRoom(now time.Time) {
	inOrder := p.inOrder()
	for _, expired := range []bool{true, false} {
		for _, t := range inOrder {
			if len(p.things) <= maxUIDs*3/4 && p.bytes <= maxPictureBytes*3/4 {
				return
			}
			if slices.ContainsFunc(t.words, func(w *word) bool { return w.stands(now) }) == expired {
				continue
			}
			if delete(p.things, t.uid); p.floor == nil || t.place.Compare(*p.floor) > 0 {
				p.floor = &t.place
			}
			p.bytes -= t.size()
			p.onFull()
		}
	}
}

func (p *picture) inOrder() []*thing {
	return slices.SortedFunc(maps.Values(p.things), func(a, b *thing) int { return a.place.Compare(b.place) })
}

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
		if latest, _ := t.latestFor(names); latest != nil && (old == nil || latest.place.Compare(old.place) > 0) {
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
	case latest == nil:
	case latest.stands(now):
		if w.put(latest.XML); notice != nil {
			w.put(notice.XML)
		}
	case now.Before(t.lastStale):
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
