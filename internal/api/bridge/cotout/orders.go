package cotout

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"tidecast/internal/api/backfill"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
)

// ATAK adds chat to a conversation as it arrives, but a tablet that has been away gets the newest first. So an urgent message
// waits for those before it, for up to turnPatience.
const turnPatience = 5 * time.Second

type turn struct {
	*picture.Word
	since         time.Time
	isUncheckable bool
}

func (s *screen) awaitTurn(message *picture.Word, now time.Time) {
	s.waiting[message.Key()] = turn{Word: message, since: cmp.Or(s.waiting[message.Key()].since, now)}
}

// patienceOf is short for an order that was standing when the tablet came, since the state has given all the others that have subjects.
func (s *screen) patienceOf(message *picture.Word) time.Duration {
	if s.picture.Holding(message.Cursor.Seq).IsHeld && s.vet(message) == backfill.Checked {
		return turnPatience / 5
	}
	return turnPatience
}

func (s *screen) release(through uint64) {
	all := slices.SortedFunc(maps.Values(s.waiting), func(a, b turn) int { return cmp.Compare(a.Cursor.Seq, b.Cursor.Seq) })
	now, due, isBehindHeld := time.Now(), 0, false
	for i, m := range all {
		isBehindHeld = s.leaveOf(m.Word) == backfill.Unchecked || isBehindHeld
		if m.Footing == picture.Heard || m.Cursor.Seq <= through && !isBehindHeld || now.Sub(m.since) >= s.patienceOf(m.Word) {
			due = i + 1
		}
	}
	for _, m := range all[:due] {
		if leave := s.leaveOf(m.Word); leave == backfill.Checked {
			delete(s.waiting, m.Key())
			s.queueForAll(m.Key())
		} else if !s.picture.Look(m.Key()).For(picture.Anybody).Message.Stands() {
			delete(s.waiting, m.Key())
		} else if leave == backfill.Uncheckable && !m.isUncheckable {
			m.isUncheckable = true
			s.waiting[m.Key()] = m
			s.queueForAll(m.Key())
		}
	}
	s.askForReceipts()
	for w := range s.watchers {
		for _, repeat := range w.repeats {
			if s.picture.Look(repeat.had.Key()).Acknowledged {
				s.markRead(repeat.chatLine)
				delete(w.repeats, repeat.id)
			}
		}
	}
}

// conversation is the private messages that a client has been sent.
type conversation struct {
	// unread has them in that order. lastOrder is the latest of the post's, or nil.
	unread    []chatLine
	lastOrder *picture.Word
	// asked has the ids of the orders that the crew has been told to acknowledge by number.
	asked map[string]bool
	// given has the ids of the messages on subjects, and cancellations the subjects whose last message to it was one.
	given         map[string]bool
	cancellations map[string]*picture.Word
	// repeats are the cancellations that it was spared.
	repeats map[string]repeat
}

// chatLine is a private message. Its word is nil if the bridge has made it up.
type chatLine struct {
	id, from string
	word     *picture.Word
}

func (l chatLine) isOrder() bool { return l.word != nil && l.word.Urgent && l.word.Sender == "" }

type repeat struct {
	chatLine
	had *picture.Word
}

func newConversation() conversation {
	return conversation{asked: map[string]bool{}, given: map[string]bool{}, cancellations: map[string]*picture.Word{}, repeats: map[string]repeat{}}
}

func (r *rendering) renderMessage(unit picture.Unit, s picture.Sight) {
	said := s.Message
	var e cot.Event
	var isShown, wasWithdrawn bool
	if said != nil {
		e, isShown = r.eventOf(said.Word)
	}
	for _, void := range s.Void {
		if old, wasShown := r.eventOf(void.Word); isShown && old.Remarks == e.Remarks {
			wasWithdrawn = slices.Contains(r.had, idOf("void", void.Kind, void.Name, void.Sum))
		} else if wasShown && r.isFresh(r.partOf(void, old)) {
			r.add("void", void.Word, cot.Retraction(r.now, old))
		}
	}
	if m, waits := r.waiting[r.key]; waits || !said.Stands() { // a client cannot forget a message
		if r.keepWhatItHad(); m.isUncheckable && said.Stands() && isShown && !unit.Acknowledged && !r.endsWhatNobodyHad(said.Word) {
			r.mention(said.Word, strings.TrimPrefix(cmp.Or(said.CallSign, said.Sender)+": ", ": ")+e.Remarks)
		}
		return
	}
	m, isPrivate := r.privateMessage(said.Word)
	p := part{idOf(said.UID, isPrivate && r.client.device != "", len(r.parts), wasWithdrawn), e.XML, said.Word, e}
	switch isRead := unit.Acknowledged && !r.isDoubted(said); {
	case !isShown || isRead || (!isPrivate || said.Sender != "") && !r.isFresh(p): // no clock may hide an order
		return
	case r.endsWhatNobodyHad(said.Word):
		return
	case isPrivate && (!r.client.greeted || r.client.hasHadTheLike(chatLine{m.ID, m.From.UID, said.Word}, r.picture)):
		return
	case isPrivate:
		p.xml = r.client.address(m, said.Word, !slices.Contains(r.had, p.id))
	}
	if wasWithdrawn {
		r.add("confirmed", said.Word, cot.Confirmation(r.now, e))
	}
	if r.parts = append(r.parts, p); r.isDoubted(said) {
		r.add("doubted", said.Word, cot.Doubt(r.now, e))
	}
	if isPrivate && said.Sender == "" && said.Urgent && !slices.Contains(r.had, p.id) {
		r.noteOrder(said.Word, m)
	}
}

// endsWhatNobodyHad reports an old cancellation, or all-clear, of something that this tablet's clients were never sent.
func (r *rendering) endsWhatNobodyHad(w *picture.Word) bool {
	_, isEnding := picture.Ending(w.Subject)
	return (w.Removes || w.AllClear || isEnding) && r.vet(w) != backfill.Recent && !r.served.mayHaveTold(w.Subject)
}

// keepWhatItHad sends nothing more, and remembers what was sent.
func (r *rendering) keepWhatItHad() {
	for _, id := range r.had {
		r.parts = append(r.parts, part{id: id})
	}
}

// address gives a message for the client's device. With none it goes to the room for everybody, where a client sends no receipts.
func (w *watcher) address(m cot.Message, word *picture.Word, isNew bool) []byte {
	if w.device == "" {
		m.ID += "-all" // or the client would drop the private copy
		return m.InRoom()
	}
	if isNew && !slices.ContainsFunc(w.unread, func(l chatLine) bool { return l.id == m.ID }) {
		w.unread = append(w.unread, chatLine{m.ID, m.From.UID, word})
	}
	return m.To(w.device)
}

// noteOrder tells the crew if an order comes below a later one, which may have overruled it.
func (r *rendering) noteOrder(order *picture.Word, m cot.Message) {
	last := r.client.lastOrder
	if last != nil {
		last = current(r.picture, last)
	}
	if last == nil || !order.BeforeInState(last) {
		r.client.lastOrder = order
		return
	}
	given := m.Time.UTC().Format("Jan 2 15:04")
	r.add("late", order, cot.Notice(m.ID+"-late", r.now, "The order that has just come was given at "+given+" UTC, BEFORE one that is above it in your chat. Go by the later one."))
}

// current is a message as the picture has it now, since its branch may have been left. It is nil if that is void.
func current(p *picture.Picture, message *picture.Word) *picture.Word {
	if said := p.Look(message.Key()).For(picture.Anybody).Message; said != nil {
		return said.Word
	}
	return nil
}

// hasHadTheLike takes each message that is due. It reports one that cancels what another post has cancelled to this client already.
func (w *watcher) hasHadTheLike(l chatLine, p *picture.Picture) bool {
	message := l.word
	_, isEnding := picture.Ending(message.Subject)
	had := w.cancellations[message.Subject]
	if had != nil {
		had = current(p, had)
	}
	switch {
	case message.Subject == "" || message.Sender != "":
	case !message.Removes && !isEnding:
		if !w.given[l.id] {
			delete(w.cancellations, message.Subject)
		}
		w.given[l.id] = true
	case had != nil && had.Name != message.Name && (message.Recovered || had.Recovered || had.IsStranded() || had.Cursor.Term != message.Cursor.Term):
		w.repeats[l.id] = repeat{l, had}
		return true
	default:
		w.cancellations[message.Subject] = message
	}
	return false
}

const callRemoved = "The command post has taken your SOS off every map. Send it again if you still need help."

// tellIfRemoved takes a crew's last word on a call, and says so if it is this crew's and the post has removed it.
func (r *rendering) tellIfRemoved(call *picture.Said) {
	if call.Fate != picture.Removed || call.Sender != string(r.own) || r.own == "" {
		return
	}
	m := cot.Message{From: cot.Post, ID: call.Name.String() + "-removed", Text: callRemoved, Time: r.now}
	if id := idOf(m.ID, r.client.device); r.client.greeted && !r.picture.Look(picture.KeyOfMessage(m.ID)).Acknowledged {
		r.parts = append(r.parts, part{id: id, xml: r.client.address(m, nil, !slices.Contains(r.had, id))})
	}
}
