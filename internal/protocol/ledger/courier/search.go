package courier

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// A search spreads from its origin and stops at holders. Each node answers the neighbour that first
// asked it once all its other neighbours have spoken, so the origin knows when everyone in reach has
// been heard, however deep the mesh. A search is named by its packet, not by its origin: 800 tablets that
// lack one block share one search, the highest round.

const (
	// maxSearches bounds the searches that a node remembers.
	maxSearches = 256
	// searchGap is the least time between two rounds of a search.
	searchGap = time.Second
	// searchPatience is how long a first round may take. Each that is given up doubles it.
	searchPatience, mostPatience = 5 * time.Second, 3 * time.Minute
	// usualRate, in frames a second, is the scale of costs.
	usualRate = assume.FastestLink
)

// The stages of a Trail.
const (
	asking   = iota // the sender waits for the receiver's word
	looking         // early news for a parent, whose word is still to come
	answered        // the sender's word
	holding         // the same from a holder, which keeps no search
	over            // the origin has heard everyone
)

// nobody is the port of the node itself, or of a neighbour that has left.
const nobody control.Port = -1

// lead is the way to a held stretch of packets.
type lead struct {
	first, end uint64
	cost       uint32 // see linkCost
}

var noLead = lead{first: None}

func (a lead) before(b lead) bool {
	return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.cost, b.cost)) < 0
}

func (a lead) covers(n uint64) bool { return a.first <= n && n < a.end }

type search struct {
	from, round uint64
	origin      bool
	parent      control.Port
	awaited     uint32 // a bit for each port that has yet to speak
	holders     uint32
	over        bool
	best        lead
	via         control.Port           // who told best
	leads       [control.MaxPorts]lead // as each neighbour told it

	at       time.Duration // when it began, or ended if it is over
	usedAt   time.Duration
	patience time.Duration
}

func (s *search) forget(port control.Port) {
	s.leads[port], s.awaited, s.holders = noLead, s.awaited&^(1<<port), s.holders&^(1<<port)
	if s.via == port {
		s.via = nobody
	}
	if s.parent == port {
		s.parent = nobody
	}
}

// spentAt is when another round may take this one's place.
func (s *search) spentAt() time.Duration {
	if s.over {
		return s.at + searchGap
	}
	return s.at + s.patience
}

func (c *Courier) findSearch(from uint64) *search {
	for _, s := range c.searches {
		if s.from == from {
			return s
		}
	}
	return nil
}

// seek returns the present round of the search at from, and starts one if the last is spent.
func (c *Courier) seek(now time.Duration, from uint64) *search {
	if s := c.findSearch(from); s != nil && now < s.spentAt() {
		return s
	}
	return c.originate(now, from)
}

func (c *Courier) originate(now time.Duration, from uint64) *search {
	count := uint64(1)
	if last := c.findSearch(from); last != nil {
		count += last.round >> 32
	}
	s := c.join(now, from, count<<32|uint64(c.id), nobody)
	c.spread(now, s)
	return s
}

// join takes part in a round, in place of any earlier one.
func (c *Courier) join(now time.Duration, from, round uint64, parent control.Port) *search {
	s := &search{
		from: from, round: round, origin: parent == nobody, parent: parent, via: nobody, best: c.ownLead(from),
		at: now, usedAt: now, patience: searchPatience,
	}
	for port := range s.leads {
		s.leads[port] = noLead
	}
	for _, port := range c.ports {
		s.awaited |= 1 << port
	}
	old := c.findSearch(from)
	if old != nil && !old.over && now >= old.spentAt() {
		s.patience = min(2*old.patience, mostPatience)
	}
	if old == nil && len(c.searches) == maxSearches {
		old = slices.MinFunc(c.searches, func(a, b *search) int { return cmp.Compare(a.usedAt, b.usedAt) })
	}
	c.searches = append(slices.DeleteFunc(c.searches, func(s *search) bool { return s == old }), s)
	return s
}

func (c *Courier) ownLead(from uint64) lead {
	if first, end := c.log.Held(from); first < end {
		return lead{first, end, 0}
	}
	return noLead
}

func (c *Courier) heardTrail(now time.Duration, port control.Port, t message.Trail) {
	own := noLead
	if t.Epoch == c.epoch {
		own = c.ownLead(t.From)
	}
	// A node that gets the packet during a round stays in it, as an origin often does.
	s, news := c.findSearch(t.From), false
	if t.Epoch != c.epoch || own.first == t.From && (s == nil || s.round != t.Round) {
		if t.Stage == asking {
			c.tellTrail(port, t, holding, own)
		}
		return
	}
	switch {
	case t.Stage == asking && (s == nil || t.Round > s.round):
		s, news = c.join(now, t.From, t.Round, port), true
	case t.Stage == asking && t.Round < s.round && (s.over || now >= s.spentAt()):
		c.originate(now, t.From) // the asker missed the last round, which is old or has lost its origin
		return
	case s == nil || t.Round != s.round:
		return
	}
	if t.Stage != looking && s.awaited>>port&1 != 0 {
		s.awaited &^= 1 << port
		news = news || s.awaited == 0
	}
	if t.Stage == holding {
		s.holders |= 1 << port
	}
	// What an origin hears after the end may lead back through itself.
	if told := (lead{t.First, t.End, t.Cost}); told.first >= s.from && told.before(s.leads[port]) && (!s.origin || !s.over) {
		if s.leads[port] = told; told.before(s.best) {
			s.best, s.via, news = told, port, news || !s.origin
		}
		c.dueAt = now
	}
	if t.Stage == over && !s.over {
		c.finish(now, s)
	} else if news {
		c.spread(now, s)
	}
}

// conclude goes on with a search that has one neighbour fewer to wait for.
func (c *Courier) conclude(now time.Duration, s *search) {
	if !s.over && s.awaited == 0 {
		c.spread(now, s)
	}
}

func (c *Courier) finish(now time.Duration, s *search) {
	s.over, s.at, c.dueAt = true, now, now
	c.noteLoss(now, s)
	c.spread(now, s)
}

// spread tells each neighbour where this node stands, unless that would be no news to it.
func (c *Courier) spread(now time.Duration, s *search) {
	if s.origin && s.awaited == 0 && !s.over {
		c.finish(now, s)
		return
	}
	for _, port := range c.ports {
		stage, told := uint8(asking), s.best
		switch {
		case s.holders>>port&1 != 0:
			continue
		case s.over:
			stage = over
		case port == s.parent && s.awaited == 0:
			stage = answered
		case port == s.parent:
			stage = looking
		}
		// An origin hides its lead, so that each of its neighbours finds a way of its own and all can
		// supply it at once. At the end it shows the way to those who found none.
		if s.origin && (!s.over || s.leads[port].first <= told.first) {
			told = noLead
		}
		c.tellTrail(port, message.Trail{Epoch: c.epoch, From: s.from, Round: s.round}, stage, told)
	}
}

func (c *Courier) tellTrail(port control.Port, t message.Trail, stage uint8, l lead) {
	t.Stage, t.First, t.End, t.Cost = stage, l.first, l.end, uint32(min(float64(l.cost)+c.linkCost(port), math.MaxUint32))
	c.tell(port, t.From, message.Encode(t, nil), control.Soon)
}

// linkCost grows with the time that one more block would take to leave by a link. Being its square, it
// makes the cheapest way nearly the widest, and leads each search round the links that are already full.
func (c *Courier) linkCost(port control.Port) float64 {
	wait := float64(c.outbox.Waiting(port)+packet.BlockSize) / c.LinkRate(port) / (packet.BlockSize / usualRate)
	return 1 + 4*wait*wait
}

// LinkRate is the frames a second that a link carries, or the same for all if the outbox cannot tell.
func (c *Courier) LinkRate(port control.Port) float64 {
	if metered, ok := c.outbox.(control.Metered); ok {
		return max(metered.Goodput(port), 1)
	}
	return usualRate
}
