package link

import "math"

const (
	// The loss is averaged over lossMemory frames, unless the last recentLoss differ by more than chance explains.
	lossMemory, recentLoss = 20_000, 150
	// leastLossFrames keeps a new link's first losses from counting for too much.
	leastLossFrames = 50
	// More than outage frames lost in a row say that the link was gone, and nothing of what it is like.
	outage  = 48
	maxLoss = 0.9
	// longestFade is the most frames lost in a row that a link is expected to come back from.
	longestFade = 150
)

// lossMeter is the share of a link's frames that are lost.
type lossMeter struct {
	long, recent float64
	frames       float64 // behind long
	lost, bursts float64 // frames, and runs of them, of late
	lastLost     bool
	silent       int    // frames lost in a row
	fade         int    // and the most that have been, before one arrived again
	noted        []bool // fates that count once an arrival shows that the radio had room
}

func (l *lossMeter) share() float64 { return min(l.long, maxLoss) }

// run is how many frames are lost in a row, on average.
func (l *lossMeter) run() float64 { return (l.lost + 1) / (l.bursts + 1) }

func (l *lossMeter) note(lost bool) {
	if l.silent++; !lost {
		l.fade, l.silent = min(max(l.fade, l.silent-1), longestFade), 0
	}
	if l.silent > outage {
		l.discard()
	} else if len(l.noted) < remembered {
		l.noted = append(l.noted, lost)
	}
}

func (l *lossMeter) discard() { l.noted = l.noted[:0] }

func (l *lossMeter) commit() {
	for _, lost := range l.noted {
		l.count(lost)
	}
	l.discard()
}

func (l *lossMeter) count(lost bool) {
	sample := 0.0
	if lost {
		const burstMemory = 1 - 1.0/200
		sample, l.lost, l.bursts = 1, l.lost*burstMemory+1, l.bursts*burstMemory
		if !l.lastLost {
			l.bursts++
		}
	}
	l.lastLost, l.frames = lost, min(l.frames+1, lossMemory)
	l.long += (sample - l.long) / max(l.frames, leastLossFrames)
	l.recent += (sample - l.recent) / min(max(l.frames, leastLossFrames), recentLoss)

	// Losses that come in bursts are fewer independent draws.
	const deviations = 5
	draws := 2 * recentLoss / max(2*l.run()*(1-l.long)-1, 1)
	middle := (l.long + l.recent) / 2
	if apart := math.Abs(l.recent - l.long); apart*apart*draws > deviations*deviations*middle*(1-middle)+0.1 {
		l.long, l.frames = l.recent, recentLoss/2
	}
}

// Loss is the share of frames that do not get through.
func (d *Departures) Loss() float64 { return d.loss.share() }

// Fading is the loss, times the frames by which its runs are longer than chance would make them.
func (d *Departures) Fading() float64 {
	loss := d.loss.share()
	return loss * max(d.loss.run()-1/(1-loss), 0)
}
