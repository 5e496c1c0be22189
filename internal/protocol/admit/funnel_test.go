package admit

import (
	"math"
	"time"

	"tidecast/internal/protocol/wire"
)

const flatOut = math.MaxInt32

// funnel is a mesh reduced to its smallest cut, whose news reaches the post late.
type funnel struct {
	now   time.Duration
	pacer *Pacer
	pulse wire.Pulse
	news  []wire.Worst

	late    time.Duration
	members int     // on the roster
	answers int     // to the post's poll
	total   float64 // the goodput of the post's links
	// spread hides the queue and the shortfall, as when the backlog lies along many cuts.
	spread bool
	// metered has total follow the most that the post's link has carried, as a meter does.
	metered bool
	// overhears has the post's neighbours take the stream from another speaker, so that total leaves them out.
	overhears bool
	// tamper changes the news, for what a funnel cannot show.
	tamper func(*wire.Worst)
	// near adds news that is not late.
	near func(*wire.Worst)

	// diskGap, if not 0, is how often the post's disk releases what has been admitted.
	diskGap    time.Duration
	unreleased int

	pile, backlog float64 // at the post, and before the cut
	standing      float64
}

func newFunnel() *funnel {
	return &funnel{pacer: NewPacer(0, NewGovernor()), late: time.Second, members: 20, total: 1600}
}

// change tells the post that the site has just changed.
func (f *funnel) change() *funnel {
	f.pulse.Changed = f.pulse.Stamp
	return f
}

// outcome is the packets a second that were admitted and that crossed, and the most that waited before the cut.
type outcome struct{ admitted, crossed, backlog float64 }

func (f *funnel) run(offered, cut float64, span time.Duration) (o outcome) {
	const step = 5 * time.Millisecond
	for end := f.now + span; f.now < end; {
		f.now += step
		f.pile += offered * step.Seconds()
		admitted := min(f.pacer.Allowance(f.now), int(f.pile))
		f.pile -= float64(admitted)
		f.pacer.Spend(f.now, admitted, int(f.pile))
		if f.unreleased += admitted; f.diskGap == 0 || f.now%f.diskGap == 0 {
			admitted, f.unreleased = f.unreleased, 0
		} else {
			admitted = 0
		}
		crossed := min(f.backlog+float64(admitted), cut*step.Seconds())
		f.backlog += float64(admitted) - crossed
		f.pulse.Head += uint64(admitted)
		o = outcome{o.admitted + float64(admitted)/span.Seconds(), o.crossed + crossed/span.Seconds(), max(o.backlog, f.backlog)}
		if f.now%Period == 0 {
			f.report(cut)
		}
	}
	if offered == flatOut {
		f.pile = 0
	}
	return o
}

func (f *funnel) report(cut float64) {
	standing(&f.standing, f.backlog, Period.Seconds())
	worst := wire.Worst{Lag: uint64(f.backlog), Standing: uint64(f.standing), Held: f.pulse.Head - uint64(f.backlog), Echo: f.pulse.Stamp, Tablets: 20}
	if f.backlog > cut/2 {
		worst.Behind = 10
	}
	if !f.spread {
		worst.Queue, worst.Shortfall = f.backlog/cut, max(1-cut/f.pulse.Pace, 0)
	}
	if f.tamper != nil {
		f.tamper(&worst)
	}
	f.news = append(f.news, worst)
	f.pulse.Worst = f.news[max(len(f.news)-1-int(f.late/Period), 0)]
	if f.near != nil {
		f.near(&f.pulse.Worst)
	}
	if f.metered {
		f.total = min(max(f.total, f.pulse.Pace), cut)
	}
	f.pacer.Update(f.now, &f.pulse, Post{Goodput: f.total, Members: f.members, Answered: f.answers, Overhears: f.overhears})
}
