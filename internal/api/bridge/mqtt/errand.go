package mqtt

import (
	"slices"

	"tidecast/internal/api/bridge"
)

// longestRun keeps a slow link from being silent for long while the broker is sent acknowledgements.
const longestRun = 4096

// errand is what the broker is to read next, in this order.
type errand struct {
	notes []note
	acks  []bridge.Delivery
	round int
	head  uint64 // of its summary
	// followsUp says that nobody waited for the answer to an earlier one, on which offers may depend.
	followsUp bool
	// Before the acknowledgements, stale subscriptions end, the memory's seal and witnesses are made, and then those end that these replace.
	stale, seal, witnesses, spent []uint64
	// Each acknowledgement's witness ends just before it, and the clues to those after the last.
	ended [][]uint64
	clues []uint64
}

func (e errand) isEmpty() bool {
	return !e.followsUp && len(e.notes)+len(e.acks)+len(e.witnesses)+len(e.stale)+len(e.spent)+len(e.seal) == 0
}

// nextErrand has acknowledgements only if asked. Ask for more only once those are done.
func (d *deliveries) nextErrand(withAcks bool) (e errand) {
	d.outbox.Lock()
	before := d.handover.last
	if d.resumed {
		if withAcks {
			e.acks = d.due()
			d.confirming = len(e.acks)
		}
		e.notes = d.handover.news(d.summary())
		if d.witnesses != nil {
			d.addWitnesses(&e)
		}
		h := d.handover
		e.head = h.last.Head
		if e.round, e.followsUp = h.round, withAcks && h.lastSent > h.confirmed; !e.isEmpty() {
			h.lastSent = e.round
		}
	}
	if w := d.witnesses; w != nil && w.ask != nil && !w.isSealed && (d.resumed || w.isOwn) {
		e.seal, w.isSealed = memory.names(d.spelling(w.seal)), true
	}
	mustBeSaved := d.resumed && len(e.acks)+len(e.seal) > 0 || d.handover.last.By != before.By || d.handover.last.Marks != before.Marks
	d.outbox.Unlock()
	if mustBeSaved {
		_ = d.outbox.Save() // it tells of a failure itself, and the mesh has the messages
	}
	return e
}

func (d *deliveries) due() (names []bridge.Delivery) {
	// An unacknowledged message that follows the run shows where repeats end and new messages begin.
	for i, m := range d.owed[:min(len(d.owed), longestRun)] {
		if !m.Accepted || i > 0 && (i+1 == len(d.owed) || d.owed[i+1].Place-d.owed[0].Place >= mqttWindow) {
			break
		}
		names = append(names, m.Delivery)
	}
	// So the last goes alone, and is forgotten first if the broker's next message could have its id. That can repeat it, where the other order could lose one.
	if len(d.owed) == 1 && len(names) == 1 && (d.reusesIDs || names[0].PacketID == 1) {
		if !d.repeatsEnded && !d.lulled { // so it may not be the last
			return nil
		}
		d.outbox.Disown(d.owed[0])
	}
	return names
}

func (d *deliveries) head() uint64 {
	if len(d.owed) == 0 {
		return d.next
	} else if d.owed[0].Disowned {
		return d.owed[0].Place + 1
	}
	return d.owed[0].Place
}

func (d *deliveries) summary() summary {
	s := summary{By: d.folder, Head: d.head(), Salt: d.salt, Since: d.outbox.Delivered(), Marks: d.mustMark()}
	if !d.repeatsEnded && d.found.Format == notesFormat {
		s.Since = d.found.Since
	}
	return s
}

// done notes that the broker has read an errand.
func (d *deliveries) done(e errand) {
	d.outbox.Lock()
	d.outbox.Disown(d.owed[:len(e.acks)]...)
	if d.isDeaf = false; d.handover.room > 0 && len(e.notes) > 0 {
		d.toldHead = e.head
	}
	d.owed, d.confirming, d.handover.confirmed, d.handover.stalled = d.owed[len(e.acks):], 0, e.round, false
	d.unpark()
	d.outbox.Unlock()
	if len(e.witnesses) > 0 || slices.ContainsFunc(e.notes, func(n note) bool { return n.name != summaryName && n.content != nil }) {
		_ = d.outbox.Save() // which lets the offers go; it tells of a failure itself
	}
}
