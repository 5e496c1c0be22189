package link

import (
	"math"
	"time"

	"tidecast/internal/base/radio"
)

const (
	// Length is taken to matter if bare frames cost leastSaving less than full ones, and that is
	// leastErrors standard errors more than jitter explains.
	leastSaving, leastErrors = 0.15, 5
)

// spacing fits a line to the arrival times of frames that crossed back to back.
type spacing struct {
	count, x, y, xx, xy, yy float64 // sums, with x a frame's number and y its time
}

func (s *spacing) add(x, y float64) {
	*s = spacing{s.count + 1, s.x + x, s.y + y, s.xx + x*x, s.xy + x*y, s.yy + y*y}
}

// fit gives the time from one frame to the next, the squares that the line leaves unexplained, and
// those of the frame numbers about their mean.
func (s *spacing) fit() (gap, residue, spread float64) {
	spread = s.xx - s.x*s.x/s.count
	gap = (s.xy - s.x*s.y/s.count) / spread
	return gap, max(s.yy-s.y*s.y/s.count-gap*gap*spread, 0), spread
}

// tariff is how a link prices a frame's length. Some radios charge all frames alike, and others mostly
// by the byte. It is read from the peer's train, since only a receiver sees every arrival, and is taken
// to be the same both ways.
type tariff struct {
	byteShare float64 // of a full frame's air time; the rest is a fixed cost

	first      uint64 // the train's first frame to arrive
	firstAt    time.Duration
	full, bare spacing
	bareBytes  int
}

// cost is the air time, in full frames, of that many frames with that many bytes in all.
func (t *tariff) cost(frames, bytes float64) float64 {
	return frames - t.byteShare*(frames-bytes/radio.MaxFrame)
}

func (t *tariff) hear(at time.Duration, number uint64, bytes int) {
	if t.first == 0 || number >= t.first+trainFrames {
		*t = tariff{byteShare: t.byteShare, first: number, firstAt: at}
	}
	part := &t.full
	if bytes < radio.MaxFrame/2 {
		part, t.bareBytes = &t.bare, bytes
	}
	part.add(float64(int64(number-t.first)), (at - t.firstAt).Seconds())
	if min(t.full.count, t.bare.count) < 3 {
		return
	}
	fullGap, fullResidue, fullSpread := t.full.fit()
	bareGap, bareResidue, bareSpread := t.bare.fit()
	variance := (fullResidue + bareResidue) / (t.full.count + t.bare.count - 4)
	t.byteShare = 0
	if least := fullGap * float64(t.bareBytes) / radio.MaxFrame / 2; bareGap < least && math.Sqrt(bareResidue) < least {
		return // quicker than their bytes allow: this end was stalled, and took them all at once
	}
	if saved := fullGap - max(bareGap, 0); saved > leastSaving*fullGap && saved > leastErrors*math.Sqrt(variance/fullSpread+variance/bareSpread) {
		t.byteShare = min(saved/fullGap/(1-float64(t.bareBytes)/radio.MaxFrame), 1)
	}
}
