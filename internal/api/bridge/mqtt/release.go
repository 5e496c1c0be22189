package mqtt

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"tidecast"

	"github.com/cespare/xxhash/v2"

	"tidecast/internal/api/bridge"
)

// mayRelease reports whether a successor could know of an offer. It marks one of which the broker cannot be told,
// and one that the last bridge may have marked for that reason.
func (d *deliveries) mayRelease(m *bridge.Message) bool {
	h := d.handover
	switch _, isTold := h.told[m]; {
	case !m.IsAtBroker(): // unless that is another than this one
		d.outbox.MarkOffer(m)
		return true
	case !d.resumed || d.interrupted:
		return false
	case d.witnesses != nil:
		return d.mayGo(m) || h.stalled && d.isDeaf
	case isTold && h.tell(m):
		return true
	case h.stalled || !m.Heard.Term.IsZero():
		d.outbox.MarkOffer(m)
	}
	return h.tell(m) || h.room == 0 || h.stalled && (m.Offer.Ahead || d.isDeaf)
}

// stall lets offers go without the broker.
func (d *deliveries) stall() {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	d.handover.stalled = true
	d.outbox.LookAgain()
}

func (d *deliveries) interrupt() {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	d.interrupted = true
}

// linkOf is zero for a delivery that can have no mark.
func (d *deliveries) linkOf(m *bridge.Message) uint64 {
	switch {
	case m.Accepted || !canBeMarked(m.Body):
		return 0
	case d.handover.room > 0:
		return saltedLink(d.salt, m)
	case d.witnesses != nil:
		return d.witnessedLink(m)
	}
	return 0
}

// saltedLink fits no other delivery.
func saltedLink(salt uint64, m *bridge.Message) uint64 { return hashOf(salt, m.Place, m.Delivery.Hash) }

func hashOf(values ...uint64) uint64 {
	data, _ := binary.Append(nil, binary.BigEndian, values) // its size is fixed
	return xxhash.Sum64(data)
}

// supersede is for when this connection's pages can say all that still holds of the earlier ones, and of the marks.
func (d *deliveries) supersede() {
	d.handover.dropFormer(math.MaxUint64)
	if d.found.entries, d.marks = nil, nil; d.forked {
		d.salt = rand.Uint64()
		d.handover.dropPages(math.MaxUint64)
		d.tellAll()
	}
}

// tellAll gives the messages their links, and puts on pages all that has been done with them.
func (d *deliveries) tellAll() {
	all := slices.Concat(d.owed, slices.DeleteFunc(slices.Clone(d.earlier), func(m *bridge.Message) bool { return m.Accepted }))
	slices.SortStableFunc(all, byTurn)
	for _, m := range all {
		if m.Link != 0 && d.handover.room > 0 {
			m.Link = saltedLink(d.salt, m)
		}
		if m.IsOffered() || m.Accepted {
			d.handover.tell(m)
		}
	}
}

// govern puts an outbox's offers in the hands of its messages' queues.
func govern(o *bridge.Outbox, queues map[string]*deliveries, queueOf func(*bridge.Message) string) {
	o.MayRelease = func(m *bridge.Message) bool { return queues[queueOf(m)].mayRelease(m) }
	o.OnAccept = func(_ *bridge.Message, update tidecast.Cursor) {
		for _, d := range queues {
			if !d.resumed { // so its search has yet to begin from the last place
				return
			}
		}
		o.NoteSeen(update)
	}
}
