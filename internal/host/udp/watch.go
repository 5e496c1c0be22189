package udp

import (
	"time"

	"tidecast/internal/base/radio"
	linklayer "tidecast/internal/protocol/link"
)

const (
	// deafTime is a silence that a live peer's heartbeats would have broken.
	deafTime = linklayer.IdleHeartbeat * 3 / 2
	// doubtsToProbe is how many datagrams in a row go unreported before loss stops explaining it.
	doubtsToProbe = 3
	// busyRound is more datagrams than a radio's link sends in a round, and cableRound more than a shaper lets through at once.
	busyRound, cableRound = 1000, 200
)

// watch tells from a link's own frames whether its path still works, so that a sound path costs no probes.
type watch struct {
	heardAt time.Duration
	rest    time.Duration // how much longer than usual the peer may be silent
	longest int           // heard since the last report
	bytes   int           // sent since the paths were last compared
	// What is sent in one round has until the end of the next to be reported.
	this, last tally
	doubts     int
	cable      bool // see radio.Bundler
}

// tally is one round of a watch.
type tally struct {
	longest   [doubtsToProbe]int // that were sent, in falling order
	reported  int
	datagrams int // that were sent
}

func (w *watch) sent(size int) {
	w.bytes += size
	w.this.datagrams++
	for i, held := range w.this.longest {
		w.this.longest[i], size = max(held, size), min(held, size)
	}
}

func (w *watch) heard(now time.Duration, size, reported int) {
	w.heardAt, w.longest, w.this.reported = now, max(w.longest, size), max(w.this.reported, reported)
}

func (w *watch) report() uint16 {
	longest := w.longest
	w.longest = 0
	return uint16(longest)
}

// reported is the longest datagram that has lately reached the peer.
func (w *watch) reported() int { return max(w.last.reported, w.this.reported) }

func (w *watch) busy() bool { return w.flatOut() || w.cable && w.sentLately() > cableRound }

func (w *watch) flatOut() bool { return w.sentLately() > busyRound }

func (w *watch) sentLately() int { return max(w.this.datagrams, w.last.datagrams) }

func (w *watch) deaf(now time.Duration) bool { return now-w.heardAt > deafTime+2*w.rest }

// Rests implements radio.Rester.
func (r *Radio) Rests(peer radio.Addr, longest time.Duration) {
	if l := r.linkTo(peer); l != nil {
		l.watch.rest = longest
	}
}

// endRound reports whether the longest datagrams seem not to arrive.
func (w *watch) endRound() (doubtful bool) {
	if w.rest > 0 && w.this.reported == 0 { // the round lasts until the peer has had its say
		return false
	}
	reported := w.reported()
	if w.last.longest[0] <= reported {
		w.doubts = 0
	}
	for _, size := range w.last.longest {
		if size > reported {
			w.doubts++
		}
	}
	w.last, w.this = w.this, tally{}
	if doubtful = w.doubts >= doubtsToProbe; doubtful {
		w.doubts = 0
	}
	return doubtful
}
