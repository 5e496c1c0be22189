package overhear

import (
	"time"

	"tidecast/internal/base/control"
)

// hearingGap is the least time between two reports to a speaker. A report also waits for hearingFrames, up to longestHearingGap.
const hearingGap, hearingFrames, longestHearingGap = 100 * time.Millisecond, 32, 500 * time.Millisecond

// witness is what this node has heard of a linked neighbour's group frames. It answers on the link, where nobody can pose as it.
type witness struct {
	hearing
	untold     int
	untoldFrom time.Duration
	othersAt   time.Duration // when news last came from anybody else

	timing
	firstAt       time.Duration
	least, newest uint8 // places in the train
}

func (g *group) witness(now time.Duration, n *neighbour, f *frame) {
	w := &n.witness
	switch f.kind {
	case probeFrame:
		if f.train != w.Train || w.timing.Came == 0 {
			w.timing, w.firstAt, w.least, w.newest = timing{Train: f.train}, now, f.place, f.place
		}
		w.timing.Came, w.least, w.newest = w.timing.Came+1, min(w.least, f.place), max(w.newest, f.place)
		if w.Gap = microseconds(now-w.firstAt) / uint32(max(w.newest-w.least, 1)); w.timing.Came == 1 || w.timing.Came == wholeTrain || f.place == trainFrames-1 {
			g.tell(n, w.timing, control.Now)
		}
	case newsFrame, spareFrame, replayFrame, markFrame:
		if w.Voice != f.from.voice {
			w.hearing = hearing{Voice: f.from.voice}
		}
		if w.hearing.Came++; f.from.number > w.Highest {
			if length := microseconds(now) - w.At; w.Highest > 0 && length > w.Lull.Length {
				w.Lull = lull{w.Highest, f.from.number, w.At, length}
			}
			w.Highest, w.At = f.from.number, microseconds(now)
		}
		if w.untold++; w.untold == 1 {
			w.untoldFrom = now
		}
	case pleaFrame, wishFrame, farewellFrame:
	}
}

// testify tells a speaker what has been heard, if that is due, and otherwise returns when it is.
func (g *group) testify(now time.Duration, n *neighbour) time.Duration {
	w := &n.witness
	if w.untold == 0 {
		return control.Never
	}
	due := w.untoldFrom + longestHearingGap
	if w.untold >= hearingFrames {
		due = w.untoldFrom + hearingGap
	}
	if now < due {
		return due
	}
	w.untold, w.Others = 0, w.othersAt > w.untoldFrom
	g.tell(n, w.hearing, control.Now)
	w.Lull = lull{}
	return control.Never
}
