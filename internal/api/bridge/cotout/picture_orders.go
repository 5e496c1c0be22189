package cotout

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/api/cot"
	"tidecast/internal/api/standing"
)

// ATAK adds chat to a conversation as it arrives, but a tablet that has been away gets the newest first. So an urgent message
// waits for those before it, for up to turnPatience.
const turnPatience = 5 * time.Second

// release sends the messages that have waited, given the number up to which the picture has had every urgent update.
func (p *picture) release(through uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	slices.SortStableFunc(p.waiting, func(a, b *word) int { return cmp.Compare(a.mark.Seq, b.mark.Seq) })
	now, due := time.Now(), 0
	for i, w := range p.waiting {
		if w.mark.Seq <= through || now.Sub(w.waitsSince) >= turnPatience {
			due = i + 1
		}
	}
	for _, w := range p.waiting[:due] {
		if w.waitsSince = (time.Time{}); w.reword != nil {
			w.private.Text = w.reword()
		}
		for _, t := range p.thingsOf([]string{w.Subject()}) {
			p.showAgain(t, w)
		}
	}
	p.waiting = slices.Delete(p.waiting, 0, due)
	p.askForReceipts()
	for w := range p.watchers {
		for repeat, had := range w.repeats {
			if had.read {
				p.markRead(repeat)
				delete(w.repeats, repeat)
			}
		}
	}
}

// noteOrder tells the crew if an order comes below a later one, which may have overruled it.
func (w *watcher) noteOrder(order *word) {
	if order.mark.Untimed().Before(w.lastOrder) {
		given := order.private.Time.UTC().Format("Jan 2 15:04")
		w.put(cot.Notice(order.private.ID+"-late", time.Now(), "The order that has just come was given at "+given+" UTC, BEFORE one that is above it in your chat. Go by the later one."))
	} else {
		w.lastOrder = order.mark.Untimed()
	}
}

// hasHadTheLike takes each message that is due. It reports one that cancels what the other side of a split has cancelled to this client already.
func (w *watcher) hasHadTheLike(message *word) bool {
	subject := message.tenure.Subject
	had := w.cancellations[subject]
	switch {
	case subject == "":
	case !message.tenure.Cancels && !standing.IsEnding(subject):
		if !w.given[message.private.ID] { // an order is sent again when its cancellation is stranded, and a client drops that copy
			delete(w.cancellations, subject)
		}
		w.given[message.private.ID] = true
	case had != nil && had.mark.Name != message.mark.Name && (message.mark.Recovered || had.mark.Recovered || had.mark.Stranded):
		w.repeats[message] = had
		return true
	default:
		w.cancellations[subject] = message
	}
	return false
}

const callRemoved = "The command post has taken your SOS off every map. Send it again if you still need help."

// tellOfRemovedCalls says so for as long as this crew's last word on a call is an SOS that the post has removed.
func (p *picture) tellOfRemovedCalls() {
	for uid, told := range p.ownCalls {
		call, isRemoved := p.judge.RemovedCall(uid)
		m := cot.Message{From: cot.Post, ID: call.Name.String() + "-removed", Text: callRemoved, Time: time.Now()}
		if told != nil {
			told.dropped = !isRemoved || told.private.ID != m.ID
		}
		if event, err := cot.Parse(m.InRoom()); err == nil && isRemoved && (told == nil || told.dropped) {
			p.ownCalls[uid] = &word{Event: event, mark: standing.Mark{Seq: max(call.Seq, p.judge.Clock.Seq)}, private: &m}
			p.addEvent(p.ownCalls[uid], false)
		}
	}
}

func (p *picture) isOwnCallRemoved(uid string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, isRemoved := p.judge.RemovedCall(p.own.Own(uid))
	return isRemoved
}

func (p *picture) isOwnCallOn(uid string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.judge.IsCalling(p.own.Own(uid))
}

func (p *picture) noteOwnCall(uid string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, known := p.ownCalls[uid]; uid != "" && !known {
		p.ownCalls[uid] = nil
	}
}

func (p *picture) setOwn(name cot.Crew) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own = name
}
