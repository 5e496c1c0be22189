package mqtt

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"tidecast/internal/api/bridge"
)

// A reading has no name of its own, and a gauge may send one value twice. But a post takes a publisher's counter only once,
// even across a split. So this holds: no post is given an offer that the next bridge could not know. Either the broker
// has it on a page, and whoever is sent the reading next makes the same offer, or it has a mark by which that one finds it.

// sinceStep is how far the stream may go on before an idle session's summary says so, which keeps the search for marks short.
const sinceStep = 1024

// handover keeps one connection's notes at the broker up to date.
type handover struct {
	room   int // for a note; zero if the broker keeps none
	serial uint64
	pages  []*page
	open   map[string]*page // the latest of each publisher
	names  map[string]bool  // that are in use
	// former has the highest place of each page that earlier connections have left, and doomed the pages to delete.
	former map[string]uint64
	doomed []string
	told   map[*bridge.Message]telling
	last   summary // as the broker was sent it
	// round counts the times that the broker was sent news, and confirmed is the last that it is known to have read.
	round, confirmed int
	// lastSent is the latest round that had anything in it.
	lastSent int
	// stalled says that the broker has not answered.
	stalled bool
}

type telling struct {
	offer bridge.Offer
	round int
}

func newHandover(found legacy, room int) *handover {
	h := &handover{room: room, serial: found.serial, former: found.pages, last: found.summary}
	h.open, h.names, h.told = map[string]*page{}, map[string]bool{}, map[*bridge.Message]telling{}
	for name := range found.pages {
		h.names[name] = true
	}
	return h
}

// tell puts a message's offer on a page, or that it is accepted. It reports whether the broker has read that.
func (h *handover) tell(m *bridge.Message) bool {
	offer := m.Offer
	if before, isTold := h.told[m]; isTold && before.offer == offer {
		return before.round <= h.confirmed
	} else if h.room == 0 {
		return false
	} else if h.told[m] = (telling{offer, h.round + 1}); m.Accepted {
		offer = bridge.Offer{}
	}
	p := h.open[offer.Publisher]
	if p == nil || !p.takes(offer, h.room) {
		h.serial++
		p = &page{pageHead: pageHead{h.serial, offer.Counter, offer.After, 0, offer.Lane, uint8(len(offer.Publisher))}, name: h.freeName(), publisher: offer.Publisher}
		h.pages, h.open[offer.Publisher] = append(h.pages, p), p
	}
	p.add(m, offer)
	return false
}

// freeName uses names again, since mosquitto keeps a little memory for each topic that has ever been retained.
func (h *handover) freeName() string {
	for number := 0; ; number++ {
		if name := pagePrefix + strconv.Itoa(number); !h.names[name] {
			h.names[name] = true
			return name
		}
	}
}

// dropPages deletes those that tell of no delivery from this place on.
func (h *handover) dropPages(head uint64) {
	h.dropFormer(head)
	maps.DeleteFunc(h.open, func(_ string, p *page) bool { return p.highest < head })
	h.pages = slices.DeleteFunc(h.pages, func(p *page) bool {
		if p.highest < head {
			h.doomed = append(h.doomed, p.name)
			for _, l := range p.lines {
				delete(h.told, l.Message)
			}
		}
		return p.highest < head
	})
}

func (h *handover) dropFormer(head uint64) {
	for name, highest := range h.former {
		if highest < head {
			h.doomed = append(h.doomed, name)
			delete(h.former, name)
		}
	}
}

// news takes what the broker has yet to be sent. Whatever first part of it the broker reads, it then has a true account.
func (h *handover) news(s summary) (notes []note) {
	if h.room == 0 {
		return nil
	}
	h.dropPages(s.Head)
	for _, p := range h.pages {
		for int(p.Accepted) < len(p.lines) && p.lines[p.Accepted].Accepted {
			p.Accepted, p.changed = p.Accepted+1, true
		}
		if p.changed {
			notes, p.changed = append(notes, note{p.name, p.encode()}), false
		}
	}
	if len(notes) == 0 && s.Salt == h.last.Salt && s.Since-h.last.Since < sinceStep {
		s.Since = h.last.Since
	}
	if s.Format = notesFormat; s != h.last {
		content, _ := json.Marshal(s) // this type always encodes
		notes, h.last = append(notes, note{summaryName, content}), s
	}
	slices.Sort(h.doomed)
	for _, name := range h.doomed {
		notes = append(notes, note{name: name})
		delete(h.names, name)
	}
	h.doomed = nil
	h.round++
	return notes
}
