package cotout

import (
	"slices"
	"time"

	"tidecast/internal/api/cot"
	"tidecast/internal/api/standing"
	"tidecast/internal/host/sleep"
)

// watch starts a client off with all that is addressed to everybody.
func (p *picture) watch(hangUp func(), notices ...[]byte) *watcher {
	p.mu.Lock()
	defer p.mu.Unlock()
	w, now := &watcher{ready: make(chan struct{}, 1), hangUp: hangUp, conversation: newConversation()}, time.Now()
	for _, t := range p.inOrder() {
		w.show(now, t)
	}
	for _, chat := range append(notices, p.incomplete, p.trouble) {
		if chat != nil {
			w.put(chat)
		}
	}
	p.watchers[w] = true
	return w
}

// greet sends a client the orders and private messages, which have waited for its device's uid. With none they go to the room for everybody,
// where a client sends no receipts, so they go again once it gives one.
func (p *picture) greet(w *watcher, device string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if device != "" && w.device == "" { // it can answer only a contact that it knows
		w.device = device
		w.put(cot.Post.Position(cot.Point{}, now, cot.ForGood))
	} else if w.greeted {
		return
	}
	w.greeted, w.lastOrder = true, standing.Mark{}
	for _, t := range p.inOrder() {
		if latest, _ := t.latestFor(w.names); latest != nil && latest.private != nil {
			w.show(now, t)
		}
	}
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

// tellAll sends every client a chat message from the bridge.
func (p *picture) tellAll(chat []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for w := range p.watchers {
		w.put(chat)
	}
}

// takeUpTo stops once it has so many bytes. It leaves out what has gone stale while it waited.
func (p *picture) takeUpTo(w *watcher, bytes int) (events [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for len(w.events) > 0 && bytes > 0 {
		e := w.events[0]
		w.events[0], w.events, w.bytes = queued{}, w.events[1:], w.bytes-len(e.xml)
		if e.word == nil || now.Before(e.staleAt) {
			events, bytes = append(events, e.xml), bytes-len(e.xml)
		} else if t := p.things[e.word.Subject()]; t != nil {
			if latest, _ := t.latestFor(w.names); latest == e.word {
				w.show(now, t)
			}
		}
	}
	if len(w.events) > 0 {
		sleep.Wake(w.ready)
	}
	return events
}

// queued is an event for a client. Its word is set if it is not to be sent from staleAt on.
type queued struct {
	xml     []byte
	word    *word
	staleAt time.Time
}

// watcher is what one client has still to be sent.
type watcher struct {
	names   []string
	device  string
	greeted bool
	conversation
	ready  chan struct{}
	hangUp func()
	events []queued
	bytes  int
}

// conversation is the private messages that a client has been sent.
type conversation struct {
	// given has the ids of the messages on subjects.
	given map[string]bool
	// unread has the private messages that it has been sent, in that order. lastOrder is the latest of the post's.
	unread    []*word
	lastOrder standing.Mark
	// askedAbout is the last order for which it has had confirmAbove.
	askedAbout standing.Mark
	// cancellations has the subjects whose last message to it was one. repeats are those that it was spared, each with the one that it had.
	cancellations map[string]*word
	repeats       map[*word]*word
}

func newConversation() conversation {
	return conversation{given: map[string]bool{}, cancellations: map[string]*word{}, repeats: map[*word]*word{}}
}

// show sends what makes a thing right on a client, whatever that has held before.
func (w *watcher) show(now time.Time, t *thing) {
	w.showAlertBehind(now, t)
	switch latest, notice := t.latestFor(w.names); {
	case latest != nil && latest.isOwn:
	case latest != nil && latest.hasEnded():
		if undoing := cot.Retraction(now, latest.Event); undoing != nil && !latest.IsChat() { // a client cannot forget a message
			w.put(undoing)
		}
	case latest != nil && latest.read && latest.warning == nil:
	case latest != nil && latest.stands(now):
		if w.putUntil(t, latest, latest.until()); notice != nil {
			w.put(notice.XML)
		}
		if latest.warning != nil {
			w.put(latest.warning)
		}
	case t.retractionFor(w.names) != nil:
		w.put(t.retraction.XML)
	case latest != nil && now.Before(t.shownUntil):
		w.put(cot.Withdrawal(now, latest.Event))
	}
}

// showAlertBehind cancels an alarm that is over or deleted, since a client's list of emergencies heeds nothing else.
func (w *watcher) showAlertBehind(now time.Time, t *thing) {
	latest, _ := t.latestFor(w.names)
	switch alert := t.alertBehind(w.names); {
	case alert == nil:
		if t.falseAlarm != nil && latest != nil && !latest.IsEmergency() {
			w.put(t.falseAlarm)
		}
	case alert.isOwn:
	case alert.hasEnded() || t.hasDeleted(alert, w.names):
		w.put(cot.Cancellation(t.uid, now))
	case alert.stands(now):
		w.put(alert.XML)
	}
}

// putUntil is for an event that a client would show as fresh, however late it read it.
func (w *watcher) putUntil(t *thing, event *word, staleAt time.Time) {
	if !event.waitsSince.IsZero() || event.private != nil && (!w.greeted || w.hasHadTheLike(event)) {
		return
	} else if t.reshaped && event.Form() != "" {
		w.put(cot.Deletion(time.Now(), event.Event))
	}
	before, xml := len(w.events), event.XML
	switch {
	case event.renamed:
		xml = cot.Unconfirmed(event.Event)
	case t.hasOutdated(event):
		xml = cot.Outdated(event.Event)
	case event.private != nil && w.device != "":
		if xml = event.private.To(w.device); !slices.Contains(w.unread, event) {
			w.unread = append(w.unread, event)
		}
	case event.private != nil:
		public := *event.private
		public.ID += "-all" // or the client would drop the private copy
		xml = public.InRoom()
	}
	if event.private != nil && event.sender == "" && event.urgent {
		defer w.noteOrder(event)
	}
	if w.put(xml); len(w.events) > before && event.until().Equal(event.Stale) {
		w.events[before].word, w.events[before].staleAt = event, staleAt
	}
}

// put hangs up on a client that is so far behind that the picture itself is shorter.
func (w *watcher) put(event []byte) {
	if w.bytes += len(event); w.bytes > 2*maxPictureBytes {
		w.hangUp()
		return
	}
	w.events = append(w.events, queued{xml: event})
	sleep.Wake(w.ready)
}
