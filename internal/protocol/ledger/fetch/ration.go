package fetch

import (
	"slices"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
)

// Early packets come a second time with the rest of the stream. Unrationed, a crowd that is catching up on many orders takes its cut for
// those, and never does catch up. So they get earlyShare of a link, and what it has saved of that, up to earlyBurst of its whole rate.
const earlyShare, earlyBurst = 1.0 / 8, 10 * time.Second

// leastEarly is the packets a second that they get on any link, since a tablet behind a slow one may get orders in no other way.
const leastEarly = assume.SlowestLink / 3.0

// ration is the Early parcels that wait for one link.
type ration struct {
	waiting []waitingParcel
	// paidAt is when the link's share will have paid for all that it has sent.
	paidAt time.Duration
}

type waitingParcel struct {
	at  place
	raw []byte
}

func (r *ration) withdraw(at place) {
	r.waiting = slices.DeleteFunc(r.waiting, func(p waitingParcel) bool { return p.at == at })
}

func (f *Fetcher) sendEarly(port control.Port, at place, parcel []byte) {
	if r := &f.rations[port]; !slices.ContainsFunc(r.waiting, func(p waitingParcel) bool { return p.at == at }) {
		if r.waiting = append(r.waiting, waitingParcel{at, slices.Clone(parcel)}); len(r.waiting) == 1 {
			f.rationAt = 0
		}
	}
}

// serveRations sends what is paid for. A link takes such messages in turn with the stream's frames.
func (f *Fetcher) serveRations(now time.Duration) {
	f.rationAt = control.Never
	for _, port := range f.ports {
		r := &f.rations[port]
		if len(r.waiting) == 0 {
			continue
		}
		goodput := f.outbox.Link(port).Goodput
		price := time.Duration(float64(time.Second) / max(earlyShare*goodput, leastEarly))
		credit := price * time.Duration(earlyBurst.Seconds()*goodput)
		for ; len(r.waiting) > 0 && r.paidAt <= now+credit; r.waiting = r.waiting[1:] {
			f.tell(port, r.waiting[0].at, r.waiting[0].raw, control.Now)
			r.paidAt = max(r.paidAt, now) + price
		}
		if len(r.waiting) > 0 {
			f.rationAt = min(f.rationAt, r.paidAt-credit)
		}
	}
}
