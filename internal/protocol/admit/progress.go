package admit

// progress is how one tablet keeps up, by its own measure. Unlike the least rank of all, that means the same at any depth, and
// does not leap when another tablet becomes the worst.
type progress struct {
	gained   float64 // packets since the last update
	standing float64 // the rank that it has lacked for some time
	// Its gain is averaged twice, since symbols come in lumps.
	recent, gain float64
}

// follow takes in the packets that the tablet lacks, of those that it has heard of.
func (p *progress) follow(dt, lacking float64) (standingPackets uint64, gain float64) {
	standing(&p.standing, lacking, dt)
	Smooth(&p.recent, p.gained/dt, dt, quick)
	Smooth(&p.gain, p.recent, dt, quick)
	p.gained = 0
	return uint64(p.standing), p.gain
}

// standing keeps the part of a backlog that has lasted. It rises slowly, and falls at once.
func standing(part *float64, backlog, dt float64) {
	Smooth(part, backlog, dt, dipTime)
	*part = min(*part, backlog)
}
