package cotout

import (
	"hash/maphash"
	"slices"
	"time"

	"tidecast"
)

// An event lasts until the next update of its subject in the state, or its expiry. That subject is called its label here, since
// an event's Subject is a uid. A label's latest update is kept as a tombstone for the earlier ones.

func (p *picture) labelKey(label string) uint64 { return maphash.String(p.seed, label) }

// add brings the clients up to date with an update.
func (p *picture) add(added *word, live bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if added.place == added.cursor {
		p.clock.Note(added.cursor.Seq, added.published)
	}
	if key := p.labelKey(added.label); added.replaces && added.place.Compare(p.tombstones[key].place) >= 0 {
		p.tombstones[key] = tombstone{rank: rank{place: added.place}, seq: added.cursor.Seq, removal: added.removes}
	}
	if added.isEvent() {
		p.markIfRead(added)
		p.review(added)
		p.listByLabel(added)
		p.addEvent(added, live && !added.hasEnded())
	}
	if added.replaces {
		p.settle(added.label)
	}
	if len(p.tombstones) > p.mostTombstones {
		p.thinTombstones()
	}
}

// listByLabel is due for every word that has not been replaced, or the label's next update could not find it.
func (p *picture) listByLabel(w *word) {
	if w.label != "" && w.replacedBy == 0 && !slices.Contains(p.labelled[w.label], w.Subject()) {
		p.labelled[w.label] = append(p.labelled[w.label], w.Subject())
	}
}

func (p *picture) noteTime(s tidecast.Status) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.clock.Note(s.Delivered, s.PostTime)
}

// review reports whether a word has just ended, or come back since the clock was wrong.
func (p *picture) review(w *word) (changed bool) {
	hadEnded := w.hasEnded()
	if latest := p.tombstones[p.labelKey(w.label)]; w.replacedBy == 0 && w.place.Compare(latest.place) < 0 {
		w.replacedBy = latest.seq
	}
	w.expired = p.clock.HasPassed(w.expires)
	return w.hasEnded() != hadEnded
}

// settle takes back what a label no longer shows, and forgets the uids that it cannot show again.
func (p *picture) settle(label string) {
	uids := slices.DeleteFunc(p.labelled[label], func(uid string) bool {
		t := p.things[uid]
		if t == nil {
			return true
		}
		for _, w := range t.words {
			if p.review(w) {
				p.showAgain(t, w)
			}
		}
		return !slices.ContainsFunc(t.words, func(w *word) bool { return w.label == label && w.replacedBy == 0 })
	})
	if p.labelled[label] = uids; len(uids) == 0 {
		delete(p.labelled, label)
	}
}

func (p *picture) showAgain(t *thing, changed *word) {
	for w := range p.watchers {
		if latest, _ := t.latestFor(w.names); latest == changed || changed.Disconnects != "" {
			w.show(time.Now(), t)
		}
	}
}

// expire takes back what is due, and forgets the labels whose words have gone.
func (p *picture) expire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for label, uids := range p.labelled {
		mayEnd := func(uid string) bool {
			t := p.things[uid]
			return t == nil || slices.ContainsFunc(t.words, func(w *word) bool { return w.label != label || !w.expires.IsZero() })
		}
		if slices.ContainsFunc(uids, mayEnd) {
			p.settle(label)
		}
	}
}
