package rollcall

import (
	"math/big"
	"math/bits"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

const (
	// recordGap is the least time between the post's batches of sheets, each of which costs it and its neighbours a sync.
	recordGap = time.Second
	// A batch waits for wantedCopies, or for every disk that was asked. After copyPatience one will do, since its tablets have theirs.
	wantedCopies, copyPatience = 3, 3 * time.Second
	// mostUnsent bounds the sheets in a batch or on a link, and mostUnconfirmed bounds the proofs that wait for a batch.
	mostUnsent, mostUnconfirmed = 256, 4 * mostQueued
)

// recorder is how the post saves receipts, on its own disk and its neighbours'. It confirms and lists no acknowledgement before that.
type recorder struct {
	*Config
	shelf *shelf
	relay *relay
	// open is still growing. saving is nil unless a batch is on its way to the disks.
	open, saving *batch
	startedAt    time.Duration
}

type batch struct {
	sheets []sheet
	added  map[addition]bool
	// untimed has those members of each order's sheet that no earlier post is known to have listed.
	untimed map[ledger.Name][]site.Member
	begun   map[site.ID]int // counts them by their first members, so that none can fill the batch
	// asked and saved have a bit for each port, and for ownPort.
	asked, saved []uint32
	proofs       []confirmation
	// confirmOwn is set if some of the post's own acknowledgements wait for the batch.
	confirmOwn func(now time.Duration)
}

// addition is an acknowledgement that a batch adds to an order's sheet.
type addition struct {
	order  ledger.Name
	member site.ID
}

func newBatch() *batch {
	return &batch{added: map[addition]bool{}, untimed: map[ledger.Name][]site.Member{}, begun: map[site.ID]int{}}
}

type confirmation struct {
	port  control.Port
	proof proof
}

// record reports false if the batch is full. The entry's Place may be zero.
func (r *recorder) record(e entry, by *site.Member) bool {
	id := sheetID{e.Name, r.Stream.TermID(), uint8(by.ID / sheetMembers), whoAcknowledged}
	if e.State == Received {
		id.Kind = whoReceived
	}
	if at := slices.IndexFunc(r.open.sheets, func(s sheet) bool { return s.sheetID == id }); at >= 0 {
		r.add(&r.open.sheets[at], by)
		return true
	} else if len(r.open.sheets) == mostUnsent || r.open.begun[by.ID] == mostQuestions+mostUnasked {
		return false
	}
	s := sheet{sheetHeading: sheetHeading{sheetID: id, Place: e.Place}, members: new(big.Int)}
	if held := r.shelf.find(id); held != nil {
		s = held.sheet
	}
	if r.add(&s, by) {
		r.open.sheets = append(r.open.sheets, s)
		r.open.begun[by.ID]++
	}
	return true
}

func (r *recorder) add(to *sheet, member *site.Member) (isNew bool) {
	if isNew = to.add(member); isNew && to.Kind == whoAcknowledged {
		if r.open.added[addition{to.Order, member.ID}] = true; !r.wasListed(to, member.ID) {
			r.open.untimed[to.Order] = append(r.open.untimed[to.Order], *member)
		}
	}
	return isNew
}

// isSaving reports that a member's acknowledgement has been recorded, and is on no disk yet.
func (r *recorder) isSaving(order ledger.Name, member site.ID) bool {
	added := addition{order, member}
	return r.open.added[added] || r.saving != nil && r.saving.added[added]
}

// recordOwn saves what the post's own crew has acknowledged, one batch at a time, since a later post will list that crew.
func (r *recorder) recordOwn(now time.Duration, b *book) {
	if r.open.confirmOwn != nil || r.saving != nil && r.saving.confirmOwn != nil {
		return
	}
	names := slices.DeleteFunc(b.owed(), func(name ledger.Name) bool {
		return !r.record(entry{Name: name, State: Acknowledged}, &r.Identity.Member)
	})
	confirm := func(now time.Duration) {
		for _, name := range names {
			b.noteConfirmed(now, name)
		}
	}
	if last := r.lastUnsaved(); last == nil {
		confirm(now)
	} else if len(names) > 0 {
		last.confirmOwn = func(now time.Duration) {
			confirm(now)
			r.recordOwn(now, b)
		}
	}
}

// lastUnsaved is nil if all that has been recorded is saved.
func (r *recorder) lastUnsaved() *batch {
	if len(r.open.sheets) > 0 {
		return r.open
	}
	return r.saving
}

// confirm sends a proof once all that has been recorded is saved.
func (r *recorder) confirm(now time.Duration, port control.Port, p proof) {
	if last := r.lastUnsaved(); last == nil {
		r.relay.confirm(now, port, p)
	} else if len(last.proofs) < mostUnconfirmed {
		last.proofs = append(last.proofs, confirmation{port, p})
	}
}

func (r *recorder) deadline() time.Duration {
	switch {
	case r.saving != nil:
		return r.startedAt + copyPatience
	case len(r.open.sheets) > 0:
		return r.startedAt + recordGap
	}
	return control.Never
}

func (r *recorder) wake(now time.Duration) {
	if r.settle(now); now < r.deadline() {
		return
	}
	r.startedAt = now
	if _, secret := r.Stream.PostKeys(); r.saving == nil && secret != nil {
		r.saving, r.open = r.open, newBatch()
		r.saving.sheets = append(r.saving.sheets, r.timesOf(r.saving.untimed)...)
		for i, s := range r.saving.sheets {
			r.saving.sheets[i] = r.signSheet(secret, s)
		}
		r.saving.asked, r.saving.saved = make([]uint32, len(r.saving.sheets)), make([]uint32, len(r.saving.sheets))
	}
	if r.saving != nil {
		r.send(r.saving)
	}
}

func (r *recorder) send(b *batch) {
	for i, s := range b.sheets {
		b.asked[i] = 1 << ownPort
		for port := range ownPort {
			if r.relay.joined[port] && r.Outbox.Waiting(port) < mostUnsent {
				b.asked[i] |= 1 << port
				r.relay.tell(port, s.raw)
			}
		}
	}
	r.shelf.put(b.sheets, func(now time.Duration, err error) {
		for i := 0; i < len(b.saved) && err == nil; i++ {
			b.saved[i] |= 1 << ownPort
		}
		r.settle(now)
	})
}

func (r *recorder) heardSaved(now time.Duration, port control.Port, t tag) {
	if r.saving == nil {
		return
	}
	if at := slices.IndexFunc(r.saving.sheets, func(s sheet) bool { return s.tag() == t }); at >= 0 {
		r.saving.saved[at] |= 1 << port
		r.settle(now)
	}
}

func (r *recorder) settle(now time.Duration) {
	b := r.saving
	if b == nil {
		return
	}
	for i, saved := range b.saved {
		if saved == 0 || now < r.startedAt+copyPatience && saved != b.asked[i] && bits.OnesCount32(saved) < wantedCopies {
			return
		}
	}
	r.saving = nil
	for _, c := range b.proofs {
		r.relay.confirm(now, c.port, c.proof)
	}
	if b.confirmOwn != nil {
		b.confirmOwn(now)
	}
}
