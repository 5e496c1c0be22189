package cotout

import (
	"slices"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/crew"
)

// crewsShare is the bytes beyond which a crew's events are the first to be forgotten, so that it cannot crowd out the others'.
const crewsShare = 2 << 20

// addReport shows the words of the latest report on a crew's subject, and takes back whatever else that subject has shown.
func (p *picture) addReport(subject string, words []*word, isLive func(*word) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var uids []string
	for _, w := range words {
		w.report, uids = subject, append(uids, w.Subject())
		p.locate(w)
		p.addEvent(w, isLive(w))
		p.followWithCall(cot.Crew(w.sender))
	}
	for _, t := range p.thingsOf(p.reported[subject]) {
		for _, w := range t.words {
			if w.report == subject && !w.dropped && !slices.Contains(uids, t.uid) {
				w.dropped = true
				p.showAgain(t, w)
			}
		}
	}
	if p.reported[subject] = uids; len(uids) == 0 {
		delete(p.reported, subject)
	}
}

// locate reports whether it has moved a call with no fix to its crew's last position.
func (p *picture) locate(call *word) bool {
	unit := p.things[cot.Crew(call.sender).Contact("").UID]
	if call.movedTo == nil || unit == nil {
		return false
	}
	at, _ := unit.latestFor(nil)
	if at == nil || !at.IsPosition() || at.Lat == call.Lat && at.Lon == call.Lon || at.Lat == 0 && at.Lon == 0 {
		return false
	}
	moved, err := cot.Parse(call.movedTo(cot.Point{Lat: at.Lat, Lon: at.Lon}))
	if err == nil {
		call.Event = moved
	}
	return err == nil
}

func (p *picture) followWithCall(from cot.Crew) {
	for _, t := range p.thingsOf([]string{from.Own(string(crew.SOS))}) {
		size := t.size()
		if call, _ := t.latestFor(nil); call != nil && !call.hasEnded() && p.locate(call) {
			p.bytes += t.size() - size
			for w := range p.watchers {
				w.show(time.Now(), t)
			}
		}
	}
}

// succeeds reports that the state's word on a crew's subject is to be shown in place of another. It is not if that one was
// sent later and may be on a stranded branch, since it will come again.
func (w *word) succeeds(held *word) bool {
	return !held.astray && !held.mayBeAstray || held.dropped || w.cursor.Compare(held.cursor) > 0 || !w.sent.Before(held.sent)
}

// doubtReports is for a state that starts afresh, as it does when the stream has left a branch.
func (p *picture) doubtReports() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.things {
		for _, w := range t.words {
			w.mayBeAstray = true
		}
	}
}

// greedyCrews have more than their share of the picture.
func (p *picture) greedyCrews() map[string]bool {
	sizes, greedy := map[string]int{}, map[string]bool{}
	for _, t := range p.things {
		for _, w := range t.words {
			if sizes[w.sender] += len(w.XML); w.sender != "" && sizes[w.sender] > crewsShare {
				greedy[w.sender] = true
			}
		}
	}
	return greedy
}

// isEcho reports that a client has only sent back an event of the picture.
func (p *picture) isEcho(e cot.Event) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.things[e.Subject()]
	return t != nil && slices.ContainsFunc(t.words, func(w *word) bool {
		return w.Type == e.Type && w.Time.Sub(e.Time).Abs() < time.Millisecond && w.Lat == e.Lat && w.Lon == e.Lon && w.Remarks == e.Remarks
	})
}

// noteRead returns the urgent update that brought a chat message, which is then not sent again.
func (p *picture) noteRead(id string) (_ tidecast.Cursor, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	suffix := "." + id
	for uid, t := range p.things {
		if strings.HasSuffix(uid, suffix) && len(t.words) > 0 && t.words[0].IsChat() {
			t.words[0].read = true
			return t.words[0].cursor, t.words[0].urgent
		}
	}
	return cursorIn(id)
}
