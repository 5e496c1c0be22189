package udp

import (
	"net/netip"
	"slices"
	"time"

	"tidecast/internal/base/radio"
)

const (
	redialTime = 200 * time.Millisecond
	dialTries  = 5
	answerTime = dialTries * redialTime
)

// redial sends a dial's next try. Together they span two round trips.
func (r *Radio) redial(now time.Duration, l *link) {
	gap := redialTime
	for _, p := range l.to.paths {
		if gap = max(gap, p.distance.wait(answerTime)/dialTries); l.tries == 0 {
			p.distance.dial(now, l.id)
		}
	}
	l.tries, l.due = l.tries+1, now+gap
	r.tell(l, l.dial)
}

type state uint8

const (
	dialling state = iota
	asked          // the node has yet to answer; no slot is held
	accepted       // the node is owed Linked
	failed         // the node is owed Unlinked
	open
)

type link struct {
	peer  radio.Addr
	to    *peer // nil in a link that failed from the start
	path  *path // the one in use; nil until the peer has been heard on this link
	id    uint32
	state state
	due   time.Duration // when tendLinks next acts, in any state but open
	dial  message       // while dialling
	tries int

	watch watch
	choice
	serial   uint16 // of the last frame sent in pieces
	evener   evener
	partials *[framesApart]partial
}

func (r *Radio) find(match func(*link) bool) *link {
	if i := slices.IndexFunc(r.links, match); i >= 0 {
		return r.links[i]
	}
	return nil
}

func (r *Radio) linkTo(name radio.Addr) *link {
	return r.find(func(l *link) bool { return l.peer == name })
}

// linkOf finds the open link that a message is about.
func (r *Radio) linkOf(m message) *link {
	return r.find(func(l *link) bool { return l.peer == m.from && l.id == m.link && l.state == open })
}

func (r *Radio) add(l *link) {
	if r.links = append(r.links, l); l.to != nil {
		l.to.link = l
	}
}

// leadsTo reports whether the link's frames go by that route, whichever source it has.
func (l *link) leadsTo(route Route) bool {
	return l.path != nil && l.path.To == route.To && l.path.Card == route.Card
}

// tell sends a message about a link by its path, or by all while it has none.
func (r *Radio) tell(l *link, m message) {
	if m.link = l.id; l.path != nil {
		r.send(l.path.Route, m)
		return
	}
	for _, p := range l.to.paths {
		r.send(p.Route, m)
	}
}

func (r *Radio) remove(gone *link) {
	if gone.to != nil {
		gone.to.link = nil
	}
	r.links = slices.DeleteFunc(r.links, func(l *link) bool { return l == gone })
}

// end removes a link that the node did not let go itself.
func (r *Radio) end(now time.Duration, l *link, node radio.Listener) {
	r.remove(l)
	if l.state != asked {
		node.Unlinked(now, l.peer)
	}
}

func (r *Radio) hasSlot() bool {
	free := r.slots
	for _, l := range r.links {
		if l.state != asked && l.state != failed {
			free--
		}
	}
	return free > 0
}

// Dial implements radio.Radio.
func (r *Radio) Dial(name radio.Addr) {
	if r.linkTo(name) != nil {
		r.Answer(name, true)
		return
	}
	l := &link{peer: name, state: failed}
	if p := r.peers[name]; p != nil && r.hasSlot() {
		r.dials++
		l.to, l.id, l.state = p, r.random.Uint32(), dialling
		l.dial = message{kind: kindDial, to: name, round: p.round, dials: r.dials}
	}
	r.add(l)
}

// Answer implements radio.Radio.
func (r *Radio) Answer(name radio.Addr, accept bool) {
	switch l := r.linkTo(name); {
	case l == nil && accept: // the caller has given up
		r.add(&link{peer: name, state: failed})
	case l == nil || l.state != asked:
	case !accept:
		r.Drop(name)
	case r.hasSlot():
		r.accept(l)
	default:
		r.tell(l, message{kind: kindDrop})
		l.state, l.due = failed, 0
	}
}

func (r *Radio) accept(l *link) {
	l.state, l.due = accepted, 0
	r.sendAccept(l, l.path.Route)
}

func (r *Radio) sendAccept(l *link, route Route) {
	r.send(route, message{kind: kindAccept, link: l.id, to: l.peer, dials: r.dials})
}

// Drop implements radio.Radio.
func (r *Radio) Drop(name radio.Addr) {
	if l := r.linkTo(name); l != nil {
		r.remove(l)
		if l.state != failed {
			r.tell(l, message{kind: kindDrop})
		}
	}
}

// open starts a link on the path that was quickest to carry its dial.
func (r *Radio) open(now time.Duration, l *link, node radio.Listener) {
	l.state, l.watch.heardAt, l.comparedAt = open, now, now-compareTime
	for _, p := range l.to.paths {
		p.up, p.volley = p == l.path, volley{}
	}
	node.Linked(now, l.peer)
}

// tendLinks repeats dials and tells the node what it is owed. The node may change r.links meanwhile.
func (r *Radio) tendLinks(now time.Duration, node radio.Listener) {
	for {
		switch l := r.find(func(l *link) bool { return l.state != open && l.due <= now }); {
		case l == nil:
			return
		case l.state == accepted:
			r.open(now, l, node)
		case l.state == dialling && l.tries < dialTries:
			r.redial(now, l)
		default:
			r.end(now, l, node)
		}
	}
}

func (r *Radio) hearDial(now time.Duration, back Route, m message, node radio.Listener) {
	if m.to != r.self || r.round-m.round > freshRounds {
		return
	}
	p, held := r.meet(now, m), r.linkTo(m.from)
	if p == nil {
		return
	}
	if m.dials <= p.dials {
		if held != nil && held.id == m.link && held.state == open {
			r.sendAccept(held, p.pathBy(now, back).Route)
		} else if held == nil && m.dials == p.dials {
			r.send(back, message{kind: kindDrop, link: m.link})
		}
		return
	}
	p.dials, p.heard = m.dials, now
	p.pathBy(now, back).distance.echoed(r.round - m.round)
	if held != nil && held.state == dialling {
		// Both ends dialled. The lower one's link stands.
		if m.from < r.self {
			held.id, held.path = m.link, p.pathBy(now, back)
			r.accept(held)
		}
		return
	}
	// A link to the same peer is over, and so is one to an earlier life at the same address.
	for _, old := range slices.Clone(r.links) {
		if (old.peer == m.from || old.leadsTo(back)) && slices.Contains(r.links, old) {
			r.end(now, old, node)
		}
	}
	if r.linkTo(m.from) == nil { // on Unlinked the node may have dialled; the next repeat settles that
		r.add(&link{peer: m.from, to: p, path: p.pathBy(now, back), id: m.link, state: asked, due: now + answerTime})
		node.Asked(now, m.from)
	} else {
		p.dials--
	}
}

func (r *Radio) hearAccept(now time.Duration, back Route, m message, node radio.Listener) {
	if p := r.peers[m.from]; p != nil {
		if by := p.knownPath(back); by != nil {
			by.distance.answered(now, m.link)
		}
	}
	l := r.linkTo(m.from)
	if l == nil || l.id != m.link || l.state != dialling {
		return
	}
	l.to.dials, l.path = max(l.to.dials, m.dials), l.to.pathBy(now, back)
	r.open(now, l, node)
}

// hearDrop also believes a new life at the link's address, which answers frames that it cannot place.
func (r *Radio) hearDrop(now time.Duration, from netip.AddrPort, m message, node radio.Listener) {
	if l := r.find(func(l *link) bool { return l.id == m.link }); l != nil && (l.peer == m.from || l.path != nil && l.path.To == from) {
		r.end(now, l, node)
	}
}
