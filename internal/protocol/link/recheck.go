package link

import "time"

// A shaper that has got faster looks just as it did, until frames queue in it. The stream is planned by the old rate, so
// none may ever do so. A shaped link that may be what holds the stream back is therefore padded until some do.
const (
	// That is one whose frames took nearlyFull of the time, though over mostlySpared of them did not queue,
	nearlyFull, mostlySpared = 0.75, 0.5
	// in recheckFrames of air time, within these limits.
	recheckFrames, leastRecheck, mostRecheck = 300, 4 * time.Second, 15 * time.Second
	// So many frames that queue in a row show a change, if there was one.
	tellingFrames = 6
	// mostPadded is enough to empty the deepest bucket, and ends a recheck that shows nothing.
	mostPadded = 2 * mostBurst
)

// recheck decides when a shaped link is measured again.
type recheck struct {
	from          time.Duration
	frames        float64 // since then, in frames of data
	timed, spared float64 // of those, and the ones that took tokens
	left          int     // frames that trains may still have, while one is under way
	queued        int     // timed frames in a row that did
	lastLost      bool
}

// followUse takes in a frame that the bucket has been told of.
func (m *meter) followUse(frame *departure) {
	r := &m.recheck
	if r.frames += m.airOf(frame.bytes) / m.air; frame.timed && m.bucket.tokens {
		r.timed, r.spared, r.queued = r.timed+1, r.spared+1, 0
	} else if frame.timed {
		r.timed, r.queued = r.timed+1, r.queued+1
	}
	overflowed := frame.missing && r.lastLost
	if r.lastLost = frame.missing; r.queued >= tellingFrames || overflowed || !m.bucket.shaped || m.sharing.isShared {
		r.left = 0
	}
	if took := frame.at - r.from; took > min(max(duration(recheckFrames*m.air), leastRecheck), mostRecheck) {
		due := r.frames*m.air > nearlyFull*took.Seconds() && r.spared > mostlySpared*r.timed
		if *r = (recheck{from: frame.at}); due {
			r.left = mostPadded
		}
	}
}

// recheckTrain is the length of a recheck's next train. Doubling finds the bucket's end.
func (m *meter) recheckTrain() int {
	frames := min(tellingFrames+2+int(m.bucket.excess/m.air), mostTrain, m.recheck.left)
	m.recheck.left -= frames
	return frames
}
