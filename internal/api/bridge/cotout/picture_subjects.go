package cotout

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"tidecast"
	"tidecast/internal/api/standing"
)

// A picture is the Screen of its standing.Judge. An update's subject in the state is called its label here, since an event's
// Subject is a uid. A label's latest update is kept as a tombstone for the earlier ones.

func (p *picture) labelKey(label string) uint64 { return maphash.String(p.seed, label) }

func (p *picture) Latest(label string) standing.Mark { return p.tombstones[p.labelKey(label)].Mark }

func (p *picture) Removal(uid string) (last standing.Mark) {
	for _, t := range p.thingsOf([]string{uid}) {
		for _, w := range t.words {
			if w.isPostsDeletion() && last.Before(w.mark) {
				last = w.mark
			}
		}
	}
	return last
}

// add brings the clients up to date with an update.
func (p *picture) add(added *word, live bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	label := added.tenure.Subject
	if m := added.mark.Untimed(); added.ends && !m.Superseded && !m.Before(p.Latest(label)) {
		p.tombstones[p.labelKey(label)] = tombstone{m, added.removes}
	}
	if added.sweep != "" && !added.mark.Superseded && !added.mark.Before(p.Latest(added.sweep)) {
		p.tombstones[p.labelKey(added.sweep)] = tombstone{added.mark, true}
	}
	p.noteUnfixed(added)
	if added.isEvent() {
		// The state may be a moment ahead of the live stream, all of which a client gets.
		if p.review(cmp.Or(p.things[added.Subject()], new(thing)), added); live && added.fate == standing.Absent && added.sender == "" {
			added.fate = standing.Stands
		}
		p.locate(added)
		p.markIfRead(added)
		p.listByLabel(added)
		p.addEvent(added, live && !added.hasEnded())
		p.allDue = p.allDue || added.isPostsDeletion() && added.IsAboutCrew()
	}
	if added.ends || added.sweep != "" {
		p.settle(label)
	}
	if len(p.tombstones) > p.mostTombstones {
		p.thinTombstones()
	}
}

func (p *picture) noteUnfixed(added *word) {
	for _, uid := range added.unfixed {
		t := p.thingOf(uid)
		if latest, _ := t.latestFor(nil); t.unfixed.Before(added.mark) && (latest == nil || !latest.mark.Prefers(t.unfixed, added.mark)) {
			wasCurrent := latest != nil && !t.hasOutdated(latest)
			if t.unfixed = added.mark; wasCurrent && t.hasOutdated(latest) {
				p.showAgain(t, latest)
			}
		}
		if len(p.things) > p.mostUIDs {
			p.makeRoom(time.Now())
		}
	}
}

// listByLabel is due for every word that has not been replaced, or the label's next update could not find it.
func (p *picture) listByLabel(w *word) {
	if label := w.tenure.Subject; label != "" && w.fate != standing.Replaced {
		if p.labelled[label] == nil {
			p.labelled[label] = map[string]bool{}
		}
		p.labelled[label][w.Subject()] = true
	}
}

func (p *picture) noteTime(s tidecast.Status) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.judge.Clock.NoteStatus(s.Delivered, s.PostTime, s.LiveStale)
}

// review reports whether a word has just ended, or come back.
func (p *picture) review(t *thing, w *word) (changed bool) {
	hadEnded, was := w.hasEnded(), w.fate
	if w.Form() != "" {
		w.fate = p.judge.FateOfFeature(w.mark, t.unfixed, w.tenure, was)
	} else {
		w.fate = p.judge.Fate(w.mark, w.tenure, was)
	}
	if w.fate == standing.Replaced && was != w.fate {
		w.endedBy = p.judge.ReplacedBy(w.mark, w.tenure)
	}
	w.isOwn = w.isOwn || w.fate == standing.Over && p.own != "" && p.judge.TwinsCrew(w.mark, w.tenure) == string(p.own)
	return w.hasEnded() != hadEnded
}

func (p *picture) reviewThing(t *thing) {
	for _, w := range t.words {
		if p.review(t, w) {
			p.showAgain(t, w)
		}
	}
}

// settle takes back what a label no longer shows, and forgets the uids that it cannot show again.
func (p *picture) settle(label string) {
	uids := p.labelled[label]
	for uid := range uids {
		t := p.things[uid]
		if t != nil {
			p.reviewThing(t)
		}
		if t == nil || !slices.ContainsFunc(t.words, func(w *word) bool { return w.tenure.Subject == label && w.fate != standing.Replaced }) {
			delete(uids, uid)
		}
	}
	if len(uids) == 0 {
		delete(p.labelled, label)
	}
}

func (p *picture) showAgain(t *thing, changed *word) {
	for w := range p.watchers {
		if alert, _, other := t.lastFor(w.names); changed == alert || changed == other || changed.Disconnects != "" {
			w.show(time.Now(), t)
		}
	}
}

// expire takes back what is due, and forgets the labels whose words have gone.
func (p *picture) expire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for label, uids := range p.labelled {
		for uid := range uids {
			if t := p.things[uid]; t == nil || slices.ContainsFunc(t.words, func(w *word) bool { return w.tenure.Subject != label || !w.tenure.Until.IsZero() }) {
				p.settle(label)
				break
			}
		}
	}
}

// reviewAll looks at every word if any may have ended. That takes long, so it is not done at each change.
func (p *picture) reviewAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.allDue {
		return
	}
	p.allDue = false
	for _, t := range p.things {
		p.reviewThing(t)
	}
	p.tellOfRemovedCalls()
}
