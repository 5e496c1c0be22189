package picture

import (
	"cmp"
	"maps"
	"slices"

	"tidecast/internal/base/cot"
)

// How a word stands may depend on words under other keys, such as its subject's. Links lead back from those, so that a screen
// is told of just what may have changed. They decide nothing.

// keySet keeps the order in which keys were first added.
type keySet struct {
	order []Key
	has   map[Key]bool
}

func (s *keySet) add(key Key) {
	if s.has == nil {
		s.has = map[Key]bool{}
	}
	if !s.has[key] {
		s.order, s.has[key] = append(s.order, key), true
	}
}

// These are linked to the subjects that have an expiry to come, and to the orders that a subject has had.
const expiring, ordersOf Key = "e", "o"

func (p *Picture) link(from, to Key, w Word) {
	at := slotOf(to)
	if held := p.store.words(linkKeys + from)[at]; held == nil || !held.Time.Equal(w.Time) || held.Name != w.Name {
		w.Kind, w.UID = link, string(to)
		p.store.put(linkKeys+from, at, &w)
		p.changed.add(to)
	}
}

func (p *Picture) unlink(from, to Key) { p.store.put(linkKeys+from, slotOf(to), nil) }

func (p *Picture) linked(from Key) []*Word {
	return slices.SortedFunc(maps.Values(p.store.words(linkKeys+from)), func(a, b *Word) int { return cmp.Compare(a.UID, b.UID) })
}

func (p *Picture) linkUp(w *Word) {
	var sources []Key
	if subject := w.lastsWith(); subject != "" && w.Key().isShown() {
		if sources = append(sources, keyOfSubject(subject)); w.Kind == Message {
			sources = append(sources, ordersOf+Key(subject))
			p.linkAddressed(w)
		}
	}
	switch from := cot.Crew(w.Sender); {
	case w.Call != "":
		sources = append(sources, KeyOfUID(w.Call))
	case w.isCrewsCallInWords():
		sources = append(sources, keyOfSOS(w.Sender))
	case w.Kind == twinAlarm || w.Kind == twinEnd:
		sources = append(sources, KeyOfUID(from.Own(w.UID)), keyOfSubject(DeviceSubject(w.Event.Raiser())))
	case w.Kind == Alarm && w.Sender != "":
		if sources = append(sources, KeyOfUID(from.Contact("").UID)); w.Event != nil {
			sources = append(sources, KeyOfUID(from.Own(w.Event.Raiser())))
		}
	}
	for _, uid := range w.formerUIDs() {
		sources = append(sources, KeyOfUID(uid))
	}
	if w.Kind == Message && w.Again {
		sources = append(sources, KeyOfMessage(w.Name.String()))
	}
	if w.IsStranded() {
		sources = append(sources, strandedAt(w.Place()))
	}
	for _, source := range sources {
		p.link(source, w.Key(), Word{})
	}
}

// Changes lists the uids and messages that may stand otherwise than when it was last called. If all is true, any may, and some may be gone.
func (p *Picture) Changes() (keys []Key, all bool) {
	p.mu.Lock()
	defer p.unlock()
	p.expire()
	if len(p.ended) > 0 { // which is seldom, so names have no links
		p.store.each(func(key Key, h heading) {
			if p.ended[h.name] {
				p.changed.add(key)
			}
		})
		clear(p.ended)
	}
	for i := 0; i < len(p.changed.order); i++ {
		source := p.changed.order[i]
		if source.isShown() {
			keys = append(keys, source)
		}
		for _, l := range p.linked(source) {
			if p.changed.add(Key(l.UID)); !source.isShown() && !p.mayDependOn(Key(l.UID), source.UID()) {
				p.unlink(source, Key(l.UID))
			}
		}
		p.store.evict()
	}
	all, p.changed, p.allChanged = p.allChanged, keySet{}, false
	return keys, all
}

// mayDependOn is false once a subject's later update has ended a key's words for good. Otherwise each update of a subject would touch all that it had ever shown.
func (p *Picture) mayDependOn(key Key, name string) bool {
	s := p.subject(name)
	return slices.ContainsFunc(p.judge(key), func(w Said) bool {
		isGone := w.Fate == Replaced && (w.FromState || s.hasEndedForGood(w.Word)) // the state links its word again if it goes back to it
		return w.Kind == twinAlarm || w.Kind == twinEnd || w.lastsWith() == name && !isGone
	})
}
