package udp

import "time"

const (
	// volleyProbes is how many probes of the size in question are sent together. A bare one follows them.
	volleyProbes = 3
	// missesToShrink is how many volleys are lost before a size that used to pass is given up.
	missesToShrink = 2
	// resizeTime is how long a size is believed while no frame calls it in question.
	resizeTime = 30 * time.Second
	// mostDoublings bounds the rest after unanswered volleys.
	mostDoublings = 5
)

// volley is the probes under way on a path. The echo of the bare one says that the rest have had their chance,
// so a search for the size waits for no timer.
//
// A full queue or a policer also drops long datagrams and passes short ones. So a control, of a size that is known
// to pass, follows the probes in question, and their loss counts only if it arrives.
type volley struct {
	flying, train    bool
	number, previous uint16
	size             int
	control          int  // its size; bareProbe if none is known, and the bare probe is the control
	controlled       bool // it has been echoed
	sentAt           time.Duration
	echoes           int    // of the padded probes
	first, last      uint32 // when those came in there
}

// probe starts a volley, unless one is under way. One of size bareProbe only asks whether the path works.
func (r *Radio) probe(now time.Duration, l *link, p *path, size int) {
	if p.volley.flying {
		return
	}
	r.volleys++
	p.volley = volley{flying: true, number: r.volleys, previous: p.volley.number, size: size, control: l.known(p, size), sentAt: now}
	var f flags
	if l.watch.deaf(now) {
		f = flagDeaf
	}
	if size > bareProbe {
		for range volleyProbes {
			r.send(p.Route, p.volley.probe(l, size, f))
		}
	}
	if control := p.volley.control; bareProbe < control && control < size {
		r.send(p.Route, p.volley.probe(l, control, f))
	}
	r.send(p.Route, p.volley.probe(l, bareProbe, f))
}

func (v *volley) probe(l *link, size int, f flags) message {
	return message{kind: kindProbe, flags: f, link: l.id, to: l.peer, round: uint32(v.number)<<16 | uint32(size)}
}

// known is the longest datagram that a path is known to pass, when that of a given size is in question.
func (l *link) known(p *path, size int) int {
	if size > p.size {
		return p.size
	}
	if p == l.path {
		return min(max(l.watch.reported(), bareProbe), size)
	}
	return bareProbe
}

func (r *Radio) hearProbe(now time.Duration, back Route, m message) {
	l := r.linkOf(m)
	if l == nil {
		return
	}
	r.send(back, message{kind: kindEcho, link: l.id, to: l.peer, round: m.round, dials: uint32(now.Microseconds())})
	l.to.heard = now
	l.to.pathBy(now, back)
	if m.flags&flagDeaf != 0 && now-l.soughtAt > roundTime/2 {
		r.seekPath(now, l)
	}
}

func (r *Radio) hearEcho(now time.Duration, m message) {
	l := r.linkOf(m)
	if l == nil {
		return
	}
	number, size := m.probed()
	for _, p := range l.to.paths {
		v := &p.volley
		if v.size == 0 || number != v.number && number != v.previous {
			continue
		}
		// An echo that the bare probe's has overtaken still shows that its size passes.
		if p.heard, l.to.heard, p.size = now, now, max(p.size, size); size > p.ceiling {
			p.ceiling = fullSize
		}
		if size == fullSize { // however late
			p.resizeAt = now + resizeTime
		}
		if !p.up {
			p.up = true
			l.consider(now, p)
		}
		if !v.flying || number != v.number {
			continue
		}
		p.distance.within(now - v.sentAt)
		switch v.controlled = v.controlled || size == v.control; {
		case size == bareProbe:
			r.endVolley(now, l, p, true)
		case size != v.size:
		case v.echoes == 0:
			v.echoes, v.first, v.last = 1, m.dials, m.dials
		default:
			v.echoes, v.last = min(v.echoes+1, volleyProbes), m.dials
		}
	}
}

// endVolley draws its conclusions, and sends the next if the size is still in question.
func (r *Radio) endVolley(now time.Duration, l *link, p *path, bareEchoed bool) {
	v := p.volley
	if p.volley.flying = false; v.train {
		p.endTrain(v)
		return
	}
	unanswered := !bareEchoed && !v.controlled && v.echoes == 0
	if !unanswered {
		p.unanswered = 0
	} else if v.size > bareProbe {
		p.restUntil, p.unanswered = now+roundTime<<p.unanswered-roundTime, min(p.unanswered+1, mostDoublings)
	}
	switch {
	case unanswered:
		p.up = false
		return
	case v.size == bareProbe:
		if !p.timed && len(l.to.paths) > 1 {
			r.probe(now, l, p, p.size)
		}
		return
	case v.echoes > 0:
		p.misses = 0
		if p.measure(v, bareEchoed); p == l.path {
			p.airInUse, p.usedAt = max(p.air, p.airInUse*3/4), now
		}
	case !v.controlled:
		return // the next round asks again
	case v.size > p.size:
		p.ceiling = v.size - 1
	case p.misses+1 < missesToShrink:
		p.misses++
		r.probe(now, l, p, v.size)
		return
	default:
		p.misses, p.size, p.ceiling = 0, max(v.control, leastSize), max(v.size-1, leastSize)
	}
	if p.size < p.ceiling {
		r.probe(now, l, p, (p.size+p.ceiling+1)/2)
	} else if v.size != p.size || p.size == fullSize {
		p.resizeAt = now + resizeTime
	}
}

func (p *path) measure(v volley, bareEchoed bool) {
	echoes := v.echoes
	if bareEchoed {
		echoes++
	}
	p.delivery += (float64(echoes)/(volleyProbes+1) - p.delivery) / 3
	if spread := (time.Duration(int32(v.last-v.first)) * time.Microsecond).Abs(); v.echoes > 1 {
		p.timed, p.air = true, spread*fullSize/time.Duration(v.size*(v.echoes-1))
	}
}

// tendSize goes on with a search that loss has interrupted. Now and then it asks a narrow path for one byte
// more, and proves the full size if the link's own frames are too short to.
func (r *Radio) tendSize(now time.Duration, l *link, p *path) {
	switch round := &l.watch.last; {
	case p.size < p.ceiling:
		r.probe(now, l, p, (p.size+p.ceiling+1)/2)
	case p.size == fullSize && round.reported == fullSize:
		p.resizeAt = now + resizeTime
	case now < p.resizeAt || p.volley.flying:
	case p.size < fullSize:
		r.probe(now, l, p, p.size+1) // its echo would reopen the search
	case l.watch.rest > 0: // a crowd has no air to spare, and frames that go missing raise the question
	case p.resizeAt == 0 || round.longest[0] > fullSize/2: // an idle link is asked only once
		r.probe(now, l, p, fullSize)
	}
}
