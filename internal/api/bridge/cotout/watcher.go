package cotout

import (
	"hash/maphash"
	"slices"
	"time"

	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
)

// mostNoticeBytes of the bridge's own messages may wait for a client.
const mostNoticeBytes = 16 << 20

const mayHaveEnded = "MAY HAVE ENDED, since this tablet cannot read all that came after it. Check by voice radio: "

// watcher is what one client has been sent, and where that may differ from the picture. An event is made only when the client
// can take it, so a slow client skips what has been replaced meanwhile.
type watcher struct {
	names   []string
	device  string
	greeted bool
	conversation
	ready  chan struct{}
	hangUp func()
	// sent has the ids of each key's parts, by a hash of the key.
	sent        map[uint64][]uint64
	perishables map[picture.Key]perishable
	// isSeen says that the system shows what it has yet to read. mustRead says that it is to be sent no more until it has.
	isSeen, mustRead bool
	// notices go first, then the urgent keys, and then the routine ones.
	notices         [][]byte
	noticeBytes     int
	urgent, routine []picture.Key
	queued          map[picture.Key]queued
}

func newWatcher(hangUp func()) *watcher {
	return &watcher{ready: make(chan struct{}, 1), hangUp: hangUp, conversation: newConversation(), sent: map[uint64][]uint64{}, queued: map[picture.Key]queued{}}
}

type queued struct {
	key      picture.Key
	isUrgent bool
	// changedAt is zero unless the key has changed while the client was connected.
	changedAt time.Time
}

func (w *watcher) queue(key picture.Key, isUrgent bool, changedAt time.Time) {
	q, isQueued := w.queued[key]
	if isUrgent && !q.isUrgent {
		w.urgent = append(w.urgent, key)
	} else if !isQueued {
		w.routine = append(w.routine, key)
	}
	if q.key, q.isUrgent = key, q.isUrgent || isUrgent; !changedAt.IsZero() {
		q.changedAt = changedAt
	}
	w.queued[key] = q
	sleep.Wake(w.ready)
}

func (w *watcher) next() (q queued, found bool) {
	for _, keys := range []*[]picture.Key{&w.urgent, &w.routine} {
		for ; len(*keys) > 0 && !found; *keys = (*keys)[1:] {
			q, found = w.queued[(*keys)[0]]
		}
	}
	delete(w.queued, q.key)
	return q, found
}

func (w *watcher) put(notice []byte) {
	if w.noticeBytes += len(notice); w.noticeBytes > mostNoticeBytes {
		w.hangUp()
		return
	}
	w.notices = append(w.notices, notice)
	sleep.Wake(w.ready)
}

// watch starts a client off with all that is addressed to everybody.
func (s *screen) watch(hangUp func(), notices ...[]byte) *watcher {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := newWatcher(hangUp)
	for _, chat := range append(notices, s.incomplete, s.trouble) {
		if chat != nil {
			w.put(chat)
		}
	}
	s.watchers[w], w.perishables, s.leftUnread = true, s.leftUnread, map[picture.Key]perishable{}
	s.queueAll(w)
	return w
}

// greet lets a client be sent the orders and private messages, which have waited for its device's uid. With none they go to the
// room for everybody, so they go again once it gives one.
func (s *screen) greet(w *watcher, device string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if device != "" && w.device == "" { // it can answer only a contact that it knows
		w.device = device
		w.put(cot.Post.Position(cot.Point{}, time.Now(), cot.ForGood))
	} else if w.greeted {
		return
	}
	w.greeted, w.lastOrder = true, nil
	s.queueAfresh(w)
}

// name notes a client's uid and callsign, and sends what is addressed to those.
func (s *screen) name(w *watcher, names ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(names, w.names) {
		w.names = names
		s.queueAfresh(w)
	}
}

// queueAfresh keeps orders in their turn, though the client had been passed over for some of them.
func (s *screen) queueAfresh(w *watcher) {
	w.urgent = nil
	for key, q := range w.queued {
		q.isUrgent = false
		w.queued[key], w.routine = q, append(w.routine, key)
	}
	s.queueAll(w)
}

func (s *screen) leave(w *watcher) { s.with(func() { delete(s.watchers, w) }) }

func (s *screen) tell(w *watcher, event []byte) { s.with(func() { w.put(event) }) }

// tellAll sends every client a chat message from the bridge.
func (s *screen) tellAll(chat []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for w := range s.watchers {
		w.put(chat)
	}
}

// keysAtOnce bounds the time for which the screen is locked, where the client has most of them already.
const keysAtOnce = 256

// takeUpTo stops once it has so many bytes.
func (s *screen) takeUpTo(w *watcher, bytes int) (events [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(w.notices) > 0 && bytes > 0; w.notices = w.notices[1:] {
		events, bytes, w.noticeBytes = append(events, w.notices[0]), bytes-len(w.notices[0]), w.noticeBytes-len(w.notices[0])
	}
	w.mustRead = false
	for n := 0; n < keysAtOnce && bytes > 0 && !w.mustRead && len(w.queued) > 0; n++ {
		q, _ := w.next()
		for _, xml := range s.difference(w, q) {
			events, bytes = append(events, xml), bytes-len(xml)
		}
	}
	if len(w.notices)+len(w.queued) > 0 {
		sleep.Wake(w.ready)
	}
	return events
}

func hashOf(key picture.Key) uint64 { return maphash.String(seed, string(key)) }

// difference has a key's first part that the client lacks, and all after it, since each may undo those before.
func (s *screen) difference(w *watcher, q queued) (events [][]byte) {
	hash := hashOf(q.key)
	r := rendering{screen: s, client: w, queued: q, now: time.Now(), had: w.sent[hash]}
	r.render()
	var has []uint64
	for _, p := range r.parts {
		if has = append(has, p.id); p.xml == nil || slices.Contains(r.had, p.id) && (len(events) == 0 || q.key.IsMessage()) {
			continue
		} else if events = append(events, p.xml); p.word != nil {
			s.served.note(p.word.Update, p.event)
			w.notePerishable(q.key, p.event, r.now)
		}
	}
	if w.sent[hash] = has; has == nil {
		delete(w.sent, hash)
	}
	return events
}
