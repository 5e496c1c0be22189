package offers

import "tidecast/internal/base/packet"

// pageNames is how many of a publisher's counters share an entry in a map. A stream then keeps to one entry for a
// while, where an entry for each update would miss the processor's cache at every look.
const pageNames = 32

type name struct {
	publisher packet.Publisher
	counter   uint64
}

func (t *ticket) name() name { return name{t.Publisher, t.Counter} }

func (n name) page() name { return name{n.publisher, n.counter / pageNames} }

// names finds tickets by their publisher and counter.
type names map[name]*namePage

type namePage struct {
	tickets int
	oldest  [pageNames]*ticket // the others follow by namesake
}

func (all names) oldest(n name) *ticket {
	if page := all[n.page()]; page != nil {
		return page.oldest[n.counter%pageNames]
	}
	return nil
}

func (all names) has(n name) bool { return all.oldest(n) != nil }

// find returns the oldest ticket of that name that is wanted, or nil.
func (all names) find(n name, wanted func(*ticket) bool) *ticket {
	t := all.oldest(n)
	for t != nil && !wanted(t) {
		t = t.namesake
	}
	return t
}

func (all names) add(t *ticket) {
	page := all[t.name().page()]
	if page == nil {
		page = new(namePage)
		all[t.name().page()] = page
	}
	*page.linkTo(t.Counter, nil) = t
	page.tickets++
}

func (all names) remove(t *ticket) {
	page := all[t.name().page()]
	*page.linkTo(t.Counter, t), t.namesake = t.namesake, nil
	if page.tickets--; page.tickets == 0 {
		delete(all, t.name().page())
	}
}

// linkTo returns what points to a ticket with that counter, or with nil the end of their list.
func (p *namePage) linkTo(counter uint64, t *ticket) **ticket {
	link := &p.oldest[counter%pageNames]
	for *link != t {
		link = &(*link).namesake
	}
	return link
}
