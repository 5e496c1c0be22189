package admit

import (
	"tidecast/internal/base/assume"
	"tidecast/internal/base/packet"
)

// ride keeps the stream going while the site changes. Another tablet is then the worst each second, and none of those
// dips is the cut. So each tablet queues its own, and the post follows only a backlog that lasts.
type ride struct {
	on      bool    // false while offers wait on a still site whose window holds
	lasting float64 // the rate that has been getting through
	room    float64 // the packets that a tablet may lack after the last change
	earned  float64 // the packets that one may lack because the site keeps changing
	way     float64 // the most packets that have lately been on their way at once, since the far end is often out of hearing
}

// unreadGrace is half of the scheduler's window. Links cannot serve a reader that is a whole one behind, so the mesh then carries far less.
const unreadGrace = 24 * packet.BlockSize

// vast reports a large site with more on its way than the slowest link could clear in time, however soon the post stopped.
// One of its tablets is always in a dip, so no change there is a lone one, and the worst gain is not what gets through.
// journal/riding-a-vast-site.md has the figures.
func (d *ride) vast(r reading) bool {
	Smooth(&d.way, 0, r.dt, long)
	d.way = max(d.way, min(r.fastest, fastestRadios)*r.trip)
	return r.Members >= largeSite && d.way+mostSurge > slowestGoodput*aim
}

// follow takes in a reading, and returns the rate that may be admitted whatever the cut carries just now. Of any higher
// rate only the share open may go in, which is none once the room is taken.
func (d *ride) follow(r reading, fill, flow float64) (rate, open float64) {
	vast, backlog, restless := d.vast(r), r.standing, min(r.unrest-r.calm, calmTime)
	if vast {
		backlog, restless = max(backlog, r.unread-unreadGrace), calmTime
	}
	share := max(stretch-(stretch-1)*backlog/(windowTime*max(d.lasting, leastPace)), 1-payback)
	switch {
	case !r.pressed:
		Smooth(&d.lasting, r.made, r.dt, slow)
	case vast: // it falls only as far as backlogs have slowed the post
		Smooth(&d.lasting, max(r.carried, min(r.made, d.lasting)), r.dt, slow)
	// The next dip may not be far off, so the rate must recover as fast as it falls.
	case share < 1, r.carried > d.lasting:
		Smooth(&d.lasting, r.carried, r.dt, slow)
	case !r.travelling(d.lasting):
		Smooth(&d.lasting, r.carried, r.dt, 2*dipTime)
	}
	measuring := r.calm > calmTime && r.pressed // the search is then the better guide
	if d.on = r.changed || r.fitting > slow || d.on && (!measuring || fill > 1); measuring {
		share = min(share, 1)
	}
	// A lone change may be a collapse to the slowest link. Only a site that goes on changing is allowed more than that could clear.
	if r.changed && !r.takingOver() {
		d.room = min(calmTime*d.lasting, loneDip)
	}
	rate = share * d.lasting
	room := max(d.room, d.lasting*r.trip+max(restless*d.lasting, min(d.lasting, mostSurge)))
	if d.earned = 0; d.on || vast {
		d.earned = max(d.room, (r.trip+restless)*min(d.lasting, fastestRadios))
	}
	// At the start nothing has lasted yet. But one tablet with weak links must not hold up the many, and nor must
	// the slow links on which the crews of a large site hang for their first seconds.
	weakTablet := r.running < linking && r.fewBehind && r.bound < assume.Stream && r.Goodput > assume.Stream
	if weakTablet || r.forming() && r.Members >= largeSite {
		rate, room = stretch*assume.Stream, slowestGoodput*aim
	} else if !d.on {
		return 0, 1
	}
	left := max(aim-r.calm, 0) // until the promises fall due
	clearable := max(slowestGoodput*left, d.lasting*min(r.trip, left)+left*max(payback*min(r.carried, d.lasting), loneDip/aim))
	room = max(min(room, clearable), 1)
	if open = 1; r.calm < calmTime {
		open = within(r.outstanding, max(room, flow*r.trip+max(mostSurge, flow/4)))
	}
	return rate * within(r.outstanding+1, room), open
}

// within is the share of a rate that may go in while that much of some room is taken. It shuts sharply, so that nearly all is of use.
func within(taken, room float64) float64 { return opening(1 + closing + 2*(taken/room-1)) }

// standing keeps the part of a backlog that has lasted. It rises slowly, and falls at once.
func standing(part *float64, backlog, dt float64) {
	Smooth(part, backlog, dt, dipTime)
	*part = min(*part, backlog)
}
