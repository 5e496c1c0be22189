package cotout

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/api/cot"
)

// crewsShare is the bytes beyond which a crew's events are the first to be forgotten, so that it cannot crowd out the others'.
const crewsShare = 2 << 20

// addReport shows the words of the latest report on a crew's subject, and takes back whatever else that subject has shown.
func (p *picture) addReport(subject string, words []*word, isLive func(*word) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var uids []string
	for _, w := range words {
		if !w.isEvent() {
			p.noteUnfixed(w)
			uids = append(uids, w.unfixed...)
			continue
		}
		w.report, uids = subject, append(uids, w.Subject())
		p.locate(w)
		p.review(p.thingOf(w.Subject()), w)
		p.addEvent(w, isLive(w) && !w.hasEnded())
		p.followWithCall(w.sender)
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
	if call.sender != "" && call.IsAlarm() && call.Lat == 0 && call.Lon == 0 {
		if call.hadNoFix = true; !slices.Contains(p.unplaced[call.sender], call.UID) {
			p.unplaced[call.sender] = append(p.unplaced[call.sender][max(len(p.unplaced[call.sender])+1-mostAlarms, 0):], call.UID)
		}
	}
	if !call.hadNoFix {
		return false
	}
	at, _ := cmp.Or(p.things[cot.Crew(call.sender).Contact("").UID], new(thing)).latestFor(nil)
	if at == nil || !at.IsPosition() || at.Lat == call.Lat && at.Lon == call.Lon || at.Lat == 0 && at.Lon == 0 {
		return false
	}
	call.Event = call.MovedTo(cot.Point{Lat: at.Lat, Lon: at.Lon})
	return true
}

func (p *picture) followWithCall(sender string) {
	for _, t := range p.thingsOf(p.unplaced[sender]) {
		size := t.size()
		if call, _ := t.latestFor(nil); call != nil && !call.hasEnded() && p.locate(call) {
			p.bytes += t.size() - size
			p.showAgain(t, call)
		}
	}
}

// noteReturn takes a word of a report in the stream. If it was stranded, the state alone now says whether it is shown.
func (p *picture) noteReturn(back *word) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.thingsOf([]string{back.Subject()}) {
		at := slices.IndexFunc(t.words, func(w *word) bool { return w.mark.Stranded && w.mark.Name == back.mark.Name })
		if at < 0 {
			continue
		} else if held := t.words[at]; !slices.ContainsFunc(t.words, func(w *word) bool { return w != held && w.report == held.report }) {
			held.mark, held.cursor = back.mark, back.cursor
			continue
		}
		p.bytes -= len(t.words[at].XML)
		t.words = slices.Delete(t.words, at, at+1)
		for w := range p.watchers {
			w.show(time.Now(), t)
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
