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

type state uint8

const (
	dialling state = iota
	asked          // the node has yet to answer; no slot is held
	accepted       // the node is owed Linked
	failed         // the node is owed Unlinked
	open
)

type link struct {
	peer    radio.Addr
	address netip.AddrPort
	id      uint32
	state   state
	due     time.Duration // when tendLinks next acts, in any state but open
	dial    message       // while dialling
	tries   int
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

func (r *Radio) remove(gone *link) {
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
		l.address, l.id, l.state = p.address, r.random.Uint32(), dialling
		l.dial = message{kind: kindDial, link: l.id, to: name, round: p.round, dials: r.dials}
	}
	r.links = append(r.links, l)
}

// Answer implements radio.Radio.
func (r *Radio) Answer(name radio.Addr, accept bool) {
	switch l := r.linkTo(name); {
	case l == nil && accept: // the caller has given up
		r.links = append(r.links, &link{peer: name, state: failed})
	case l == nil || l.state != asked:
	case !accept:
		r.Drop(name)
	case r.hasSlot():
		r.accept(l)
	default:
		r.send(l.address, message{kind: kindDrop, link: l.id})
		l.state, l.due = failed, 0
	}
}

func (r *Radio) accept(l *link) {
	l.state, l.due = accepted, 0
	r.sendAccept(l)
}

func (r *Radio) sendAccept(l *link) {
	r.send(l.address, message{kind: kindAccept, link: l.id, to: l.peer, dials: r.dials})
}

// Drop implements radio.Radio.
func (r *Radio) Drop(name radio.Addr) {
	if l := r.linkTo(name); l != nil {
		r.remove(l)
		if l.state != failed {
			r.send(l.address, message{kind: kindDrop, link: l.id})
		}
	}
}

// Send implements radio.Radio.
func (r *Radio) Send(name radio.Addr, frame []byte) {
	if l := r.linkTo(name); l != nil && l.state == open {
		r.socket.SendTo(l.address, r.codec.encodeFrame(l.id, frame))
	}
}

// tendLinks repeats dials and tells the node what it is owed. The node may change r.links meanwhile.
func (r *Radio) tendLinks(now time.Duration, node radio.Listener) {
	for {
		switch l := r.find(func(l *link) bool { return l.state != open && l.due <= now }); {
		case l == nil:
			return
		case l.state == accepted:
			l.state = open
			node.Linked(now, l.peer)
		case l.state == dialling && l.tries < dialTries:
			l.tries, l.due = l.tries+1, now+redialTime
			r.send(l.address, l.dial)
		default:
			r.end(now, l, node)
		}
	}
}

func (r *Radio) hearFrame(now time.Duration, from netip.AddrPort, id uint32, frame []byte, node radio.Listener) {
	switch l := r.find(func(l *link) bool { return l.id == id }); {
	case l == nil && frameHeader+len(frame) >= messageHeader+tagSize: // never answer with more than was sent
		r.send(from, message{kind: kindDrop, link: id})
	case l != nil && l.state == open && len(frame) <= radio.MaxFrame:
		node.Receive(now, l.peer, frame)
	}
}

func (r *Radio) hearDial(now time.Duration, from netip.AddrPort, m message, node radio.Listener) {
	if m.to != r.self || r.round-m.round > freshRounds {
		return
	}
	p, held := r.meet(now, m.from, from), r.linkTo(m.from)
	if p == nil {
		return
	}
	if m.dials <= p.dials {
		if held != nil && held.id == m.link && held.state == open {
			r.sendAccept(held)
		} else if held == nil && m.dials == p.dials {
			r.send(from, message{kind: kindDrop, link: m.link})
		}
		return
	}
	p.dials, p.heard = m.dials, now
	if held != nil && held.state == dialling {
		// Both ends dialled. The lower one's link stands.
		if m.from < r.self {
			held.id, held.address = m.link, from
			r.accept(held)
		}
		return
	}
	// A link to the same peer is over, and so is one to an earlier life at the same address.
	for _, old := range slices.Clone(r.links) {
		if (old.peer == m.from || old.address == from) && slices.Contains(r.links, old) {
			r.end(now, old, node)
		}
	}
	if r.linkTo(m.from) == nil { // on Unlinked the node may have dialled; the next repeat settles that
		r.links = append(r.links, &link{peer: m.from, address: from, id: m.link, state: asked, due: now + answerTime})
		node.Asked(now, m.from)
	} else {
		p.dials--
	}
}

func (r *Radio) hearAccept(now time.Duration, m message, node radio.Listener) {
	l := r.linkTo(m.from)
	if l == nil || l.id != m.link || l.state != dialling {
		return
	}
	if p := r.peers[m.from]; p != nil {
		p.dials = max(p.dials, m.dials)
	}
	l.state = open
	node.Linked(now, l.peer)
}

// hearDrop also believes a new life at the link's address, which answers frames that it cannot place.
func (r *Radio) hearDrop(now time.Duration, from netip.AddrPort, m message, node radio.Listener) {
	if l := r.find(func(l *link) bool { return l.id == m.link }); l != nil && (l.peer == m.from || l.address == from) {
		r.end(now, l, node)
	}
}
