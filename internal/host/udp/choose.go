package udp

import "time"

const (
	// Paths are compared at most every compareTime, and only once the link has sent compareBytes,
	// so that probes take about 3% of a slow path at most.
	compareTime  = 2 * time.Second
	compareBytes = 128 << 10
	// A rival must win twice, so that one late wake-up moves nothing. It has a few rounds for the second, since
	// a shaper that has saved up some tokens hides its rate.
	rematches = 4
	// volleyTime is how long a volley's echoes are awaited, at least.
	volleyTime = roundTime * 9 / 10
)

// choice is how far a link has got with choosing its path. Each end chooses for what it sends.
type choice struct {
	soughtAt, comparedAt time.Duration
	comparing            bool
	rematches            int // that are left, after the path in use has lost a comparison
}

// tendPaths is called once a round for each open link.
func (r *Radio) tendPaths(now time.Duration, l *link) {
	for _, p := range l.to.paths {
		if p.volley.flying && now-p.volley.sentAt >= p.distance.wait(volleyTime) {
			r.endVolley(now, l, p, false)
		}
	}
	doubtful := l.watch.endRound()
	if l.watch.deaf(now) || !l.path.up && len(l.to.paths) > 1 {
		r.seekPath(now, l)
		return
	}
	if l.comparing {
		l.judge(now)
	}
	if now < l.path.restUntil {
		return
	}
	if doubtful {
		r.probe(now, l, l.path, l.path.size)
	}
	r.tendSize(now, l, l.path)
	if l.rematches > 0 || now-l.comparedAt >= compareTime && l.watch.bytes >= compareBytes {
		r.compare(now, l)
	}
	if l.watch.busy() {
		r.probeTrain(now, l)
	}
}

// seekPath asks every path whether it works. The first to answer is taken.
func (r *Radio) seekPath(now time.Duration, l *link) {
	l.soughtAt, l.comparing, l.rematches = now, false, 0
	for _, p := range l.to.paths {
		p.up = false
		if p.volley.flying && p.volley.size > bareProbe {
			continue // it asks the same, and may be behind a long queue
		}
		p.volley.flying = false
		r.probe(now, l, p, bareProbe)
	}
}

// consider moves the link to a path that has just come up, if the one in use is down or known to be worse.
func (l *link) consider(now time.Duration, p *path) {
	if !l.path.up || p.beats(now, l.path) {
		l.path, p.resizeAt = p, 0
	}
}

func (r *Radio) compare(now time.Duration, l *link) {
	rivals := l.to.rivals()
	if len(rivals) < 2 {
		l.rematches = 0
		return
	}
	l.comparing, l.comparedAt, l.watch.bytes = true, now, 0
	for _, p := range rivals {
		if p.up {
			r.probe(now, l, p, p.size)
		} else {
			p.timed = false
			r.probe(now, l, p, bareProbe)
		}
	}
}

// judge ends a comparison.
func (l *link) judge(now time.Duration) {
	var best *path
	for _, p := range l.to.rivals() {
		if p != l.path && p.beats(now, l.path) && (best == nil || p.cost(p.air) < best.cost(best.air)) {
			best = p
		}
	}
	switch l.comparing = false; {
	case best == nil:
		l.rematches = max(l.rematches-1, 0)
	case l.rematches == 0:
		l.rematches = rematches
	default:
		l.path, l.rematches, l.comparedAt = best, 0, now-compareTime // the new path is judged in use at once
		best.resizeAt = 0
	}
}
