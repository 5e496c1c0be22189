package cotout

import (
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
)

const incompletePicture = "This tablet has no room for all the units and markers. Some may be missing or out of date here."

// screen keeps its clients up with a picture.
type screen struct {
	// postIsAhead is how far the post's clock is ahead of this tablet's, in nanoseconds. It is 0 unless they are known to differ.
	postIsAhead atomic.Int64

	mu       sync.Mutex
	watchers map[*watcher]bool
	// leftUnread has the perishables of a client that was dropped, for its next connection.
	leftUnread map[picture.Key]perishable
	// trouble is a chat message on why nothing new is coming, and incomplete one that the picture has left something out. Either may be nil.
	trouble, incomplete []byte
	// served hears of each event that a client is sent.
	served *served
	// vet says whether the end of an old alert or message may have yet to be read.
	vet func(*picture.Word) backfill.Verdict
	// isLive is true of an event that has come straight from its sender.
	isLive func(time.Time, tidecast.Update, cot.Event) bool
	*translator
	contents
}

// contents is what a screen has read for one member, and knows that member to have read.
type contents struct {
	picture *picture.Picture
	// held has the alerts that may not ring yet, and waiting the messages that wait for that, or for earlier ones.
	held    map[picture.Key]backfill.Verdict
	waiting map[picture.Key]turn
	// doubted has the stranded updates that may be a thief's.
	doubted map[tidecast.Name]bool
	// takenBack has a revoked post's events that an earlier run has served.
	takenBack map[picture.Key][]cot.Event
	receipts
}

func newScreen(served *served, p *picture.Picture) *screen {
	s := &screen{
		watchers: map[*watcher]bool{}, leftUnread: map[picture.Key]perishable{}, translator: &translator{Bridge: served.Bridge}, served: served,
		vet:    func(*picture.Word) backfill.Verdict { return backfill.Recent },
		isLive: func(time.Time, tidecast.Update, cot.Event) bool { return false },
	}
	s.startAfresh(p)
	return s
}

// startAfresh is for a new member. Its clients stay connected, and all of the stream must be added again.
func (s *screen) startAfresh(p *picture.Picture) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.picture != nil {
		s.picture.Close()
	}
	s.contents = contents{
		picture: p, held: map[picture.Key]backfill.Verdict{}, waiting: map[picture.Key]turn{}, doubted: map[tidecast.Name]bool{}, takenBack: map[picture.Key][]cot.Event{},
	}
	for w := range s.watchers {
		w.conversation, w.sent = newConversation(), map[uint64][]uint64{}
	}
}

// clockSlack is how late a node's word of the post's time may be.
const clockSlack = 30 * time.Second

// noteClocks believes only a node that is current. The picture's own clock will not do, since it is late while updates are caught up on.
func (s *screen) noteClocks(status tidecast.Status) {
	if status.PostNow.IsZero() || status.LiveStale == nil || *status.LiveStale > clockSlack.Seconds()/2 {
		return
	}
	ahead := time.Until(status.PostNow)
	if ahead.Abs() < clockSlack {
		ahead = 0
	}
	s.postIsAhead.Store(int64(ahead))
}

func (s *screen) with(use func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	use()
}

// refresh passes on what has changed in the picture. Its caller calls it after each update, so that a client that keeps up is sent them all.
func (s *screen) refresh() {
	s.mu.Lock()
	defer s.mu.Unlock()
	keys, all := s.picture.Changes()
	now := time.Now()
	for _, key := range keys {
		sight := s.picture.Look(key).For(picture.Anybody)
		s.noteFix(sight.Thing)
		s.served.noteCall(sight)
		if m := sight.Message; m != nil {
			if s.markIfRead(m.Word); m.Urgent && m.Stands() {
				s.awaitTurn(m.Word, now)
				continue
			}
		}
		for w := range s.watchers {
			w.queue(key, isUrgent(key, sight), now)
		}
	}
	if all {
		for w := range s.watchers {
			s.queueAll(w)
		}
	}
}

// leaveOf lets ring again what an earlier run has rung, if nothing more can be learned of it.
func (s *screen) leaveOf(w *picture.Word) backfill.Verdict {
	verdict := s.vet(w)
	if verdict == backfill.Uncheckable && s.served.hadRung(w.Cursor) {
		return backfill.Checked
	}
	return min(verdict, backfill.Checked)
}

func isUrgent(key picture.Key, s picture.Sight) bool {
	return key.IsMessage() || s.Alarm != nil || s.Breach != nil || s.Cancellation != nil
}

// look is due often. It lets go what has waited, given the number up to which the picture has had every urgent update.
func (s *screen) look(through uint64) {
	s.refresh()
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, had := range s.held {
		least := backfill.Checked
		for _, alert := range s.picture.Look(key).Alerts() {
			least = min(least, s.leaveOf(alert.Word))
		}
		if least > had {
			delete(s.held, key)
			s.queueForAll(key)
		}
	}
	s.release(through)
	if _, tally := s.picture.Progress(); tally.LeftOut == 0 {
		s.incomplete = nil
	} else if s.incomplete == nil {
		s.Say("there is no room for all the events, so routine ones are left out: %v", s.picture.Trouble())
		s.incomplete = cot.Notice(rand.Text(), time.Now(), incompletePicture)
		for w := range s.watchers {
			w.put(s.incomplete)
		}
	}
}

func (s *screen) queueForAll(key picture.Key) {
	for w := range s.watchers {
		w.queue(key, true, time.Time{})
	}
}

// queueAll has a client sent whatever it lacks.
func (s *screen) queueAll(w *watcher) {
	for key := range s.takenBack {
		w.queue(key, true, time.Time{})
	}
	urgent, routine := s.picture.Keys()
	for _, key := range urgent {
		if m, waits := s.waiting[key]; !waits || m.isUncheckable {
			w.queue(key, true, time.Time{})
		}
	}
	for _, key := range routine {
		w.queue(key, false, time.Time{})
	}
}

// warnOf tells clients once that some events may be a thief's. They are not taken back, since they may as well be true.
func (s *screen) warnOf(inDoubt func(*picture.Word) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.picture.StrandedWords() {
		if w.Kind <= picture.Message && inDoubt(w) {
			s.doubted[w.Name] = true
			s.queueForAll(w.Key())
		}
	}
}

// takeBack undoes events that are no part of the stream, and that the picture has never had.
func (s *screen) takeBack(events []cot.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range events {
		key := picture.KeyOfUID(e.Subject())
		if !slices.ContainsFunc(s.takenBack[key], func(other cot.Event) bool { return other.Type == e.Type && slices.Equal(other.To, e.To) }) {
			s.takenBack[key] = append(s.takenBack[key], e)
			s.queueForAll(key)
		}
	}
}

// isEcho reports that a client has only sent back an event of the picture.
func (s *screen) isEcho(e cot.Event) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := picture.KeyOfUID(e.Subject())
	if e.IsChat() {
		key = picture.KeyOfMessage(e.MessageID(""))
	}
	return slices.ContainsFunc(s.picture.Look(key).Words, func(said picture.Said) bool {
		had, isShown := s.eventOf(said.Word)
		return isShown && had.Type == e.Type && had.Time.Sub(e.Time).Abs() < time.Millisecond && had.Lat == e.Lat && had.Lon == e.Lon && had.Remarks == e.Remarks
	})
}

// ownCall is this crew's last word on a uid of its own, if that is an alarm, and when it last cancelled one.
func (s *screen) ownCall(uid string) (isOn, isRemoved bool, endedAt time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sight := s.picture.Look(picture.KeyOfUID(s.own.Own(uid))).For(picture.Anybody)
	call := sight.LastCall()
	if isOn = call != nil && call.Kind != picture.Cancellation; sight.Cancellation != nil {
		endedAt = sight.Cancellation.Sent
	}
	return isOn, isOn && call.Fate == picture.Removed, endedAt
}
