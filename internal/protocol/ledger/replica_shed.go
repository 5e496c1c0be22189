package ledger

import (
	"errors"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/digests"
	"tidecast/internal/protocol/ledger/keep"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

const (
	// A tablet leaves a tenth of its disk free, or mostReserve if that is less.
	mostReserve = 4_000_000_000
	// A Spare of one part in so many is not worth a last copy, nor a segment of the quota.
	trifle = 20
	// shedGap is how often a growing log is measured against its disk, which others may be filling.
	shedGap = 2 * time.Second
)

var errLastCopy = errors.New("there is no room, and this tablet keeps old updates that no other disk in reach is known to have, or only one")

type shedding struct {
	plan      *keep.Keeper
	quota     int64  // less the digests' share
	grown     uint64 // packets taken since the disk was last measured
	shedAt    time.Duration
	observers []site.ID
	metIn     TermID              // at the last noteMet
	told      hearsay             // to the neighbours
	heard     map[site.ID]hearsay // from each
}

// SegmentRoom is what a segment of that shape may take of a quota or a disk, with its digests.
func SegmentRoom(packets uint64, maxPacket int) int64 {
	return store.SlotOffset(packets, maxPacket+digests.PacketBytes) + 1
}

// lessDigests is what some room has for packets.
func (l *replica) lessDigests(room int64) int64 {
	whole, packets := SegmentRoom(l.log.SegmentPackets(), l.capacity+packet.MaxOverhead), l.log.SegmentBytes()
	return room/whole*packets + room%whole*packets/whole
}

// room is how many segments the node may keep.
func (l *replica) room() uint32 { return l.roomWithin(l.history.quota) }

// roomWithin is room under some quota, or 0 for none.
func (l *replica) roomWithin(quota int64) uint32 {
	if l.me.IsPost() {
		return keep.Unlimited
	}
	var spare, shelved int64
	if l.shelf != nil { // it opens after the log
		spare, shelved = l.shelf.Spare(), l.shelf.Allocated()
	}
	bytes := l.budget(spare, quota) - spare
	if quota > 0 { // branches that are still to come back take from it too, as they do from a disk
		bytes = min(bytes, quota-max(shelved-quota/trifle, 0))
	}
	segments := bytes / l.log.SegmentBytes()
	return uint32(min(max(segments, keep.Recent), keep.Unlimited))
}

// budget is the room for the log and the shelf's Spare together.
func (l *replica) budget(spare, quota int64) int64 {
	bytes := int64(math.MaxInt64)
	if usable, size := l.log.Space(); size > 0 {
		// Digests mostly take less than their share. If they come to take more, the reserve bears that until a segment is shed.
		listed, logged := l.digests.Bytes(), max(l.log.Allocated(), 1)
		room := usable + spare + listed - min(size/10, mostReserve)
		bytes = max(l.lessDigests(room), int64(float64(room)*float64(logged)/float64(logged+listed)))
	}
	if quota > 0 && !l.me.IsPost() {
		bytes = min(bytes, quota+min(spare, quota/trifle))
	}
	return bytes
}

// allowance is the most that the shelf's Spare may be. A tablet's log sheds for it, down to half of the budget.
func (l *replica) allowance(spare int64) int64 {
	budget, need := l.budget(spare, l.history.quota), l.log.Bytes(l.log.End())
	if l.me.IsPost() {
		need += l.log.SegmentBytes()
	} else {
		need = min(need, max(keep.Recent*l.log.SegmentBytes(), budget/2))
	}
	_, size := l.log.Space()
	reserve := min(size/10, mostReserve) // what is left when others have filled the disk
	if quota := l.history.quota; quota > 0 && !l.me.IsPost() {
		reserve = min(reserve, quota)
	}
	return max(budget-need, budget/trifle, reserve/trifle)
}

// affords reports that the post may take in more dismissed packets. Its own log comes first, so they get half of what that leaves.
func (l *replica) affords(spare int64) bool { return spare < l.allowance(spare)/2 }

// reviewRoom returns room, and wants the trimmed history back if all of it now fits with some to spare.
func (l *replica) reviewRoom() uint32 {
	room := l.room()
	if segments := max(l.log.End(), l.mark.packets)/l.log.SegmentPackets() + 1; uint64(room) > segments+segments/4 && l.log.Trimmed() > 0 {
		l.state.OnceShed, l.state.stale = max(l.state.OnceShed, l.log.Trimmed()), true
		l.log.Untrim(0)
	}
	return room
}

// noteGrowth plans the next look at the disk, which is at once after a good part of a segment.
func (l *replica) noteGrowth(now time.Duration, packets uint64) {
	h := &l.history
	h.shedAt = min(h.shedAt, now+shedGap)
	if h.grown += packets; h.grown >= l.log.SegmentPackets()/8 {
		h.shedAt = now
	}
}

// NoteObservers gives the post's word on who only watches. Full tablets do not wait for those.
func (l *replica) NoteObservers(ids []site.ID) { l.history.observers = ids }

// shed answers the roll, and trims the log to its room as far as other disks have copies.
func (l *replica) shed(now time.Duration) { l.shedAround(now, l.frontier()) }

// shedAround is shed for a log that is being filled in at that packet.
func (l *replica) shedAround(now time.Duration, filling uint64) {
	l.sweepDigests()
	h, size := &l.history, l.log.SegmentPackets()
	room, held, end := l.reviewRoom(), l.log.Segments(), max(l.log.End(), l.mark.packets, 1)
	self := keep.Self{Epoch: l.Epoch(), Room: room, Head: uint32((end - 1) / size), Doubtful: l.log.Doubtful()}
	self.DiskWait = l.log.TrimWait()
	self.HasSpare = slices.ContainsFunc(l.keepingSpares(), func(spare site.Member) bool { return !h.plan.IsFull(spare.ID) })
	self.Overfull = len(held) - int(l.roomWithin(0))
	self.Observers, self.Branches = h.observers, l.shelf.Promise(now)
	l.noteMet()
	for from, to := range l.log.SyncedRuns {
		self.Held.Add(store.Span{From: from, To: to})
	}
	for from, to := range l.log.Runs {
		self.Present.Add(store.Span{From: from, To: to})
	}
	if room == keep.Unlimited && vfs.IsFull(l.SaveFailure()) { // it sheds nothing, but nobody is to wait for it to take more
		self.Room = keep.Recent + uint32(self.Held.Within(store.Span{To: self.Held.End()})/size)
	}
	if l.inMemory { // it claims no copy, and offers no room for one
		self.Held, self.Room = nil, keep.Recent
	}
	if l.term != nil {
		self.Post = l.term.Holder
	}
	for term := range l.term.Line {
		if !slices.Contains(self.Posts, term.Holder) && (term.Holder != l.term.Home() || !l.term.StandIn) {
			self.Posts = append(self.Posts, term.Holder)
		}
	}
	if h.shedAt, h.grown = h.plan.Review(now, self, l.keys.Revoked), 0; h.shedAt != control.Never {
		h.shedAt = min(h.shedAt, now+shedGap)
	}

	frontier := l.frontier()
	excess := len(held) - int(room)
	if !l.log.CanTrim(now) {
		excess, h.shedAt = 0, min(h.shedAt, now+shedGap)
	}
	if reader, outrun := h.backlog.Outrun(); outrun && self.Overfull <= 0 { // a quota is not worth a reader that never catches up
		held = slices.DeleteFunc(held, func(segment uint32) bool { return uint64(segment) >= reader/size })
	} else if outrun {
		excess = min(excess, self.Overfull)
	}
	surplus, waiting, stuck := h.plan.Shed(now, held, excess, uint32(min(filling, l.mark.packets)/size), uint32(l.mark.packets/size))
	for _, leave := range surplus {
		start := uint64(leave.Segment) * size
		h.backlog.Shedding(start, start+size)
		l.log.Trim(now, start, start < frontier, leave.By)
	}
	if handing := l.handOver(now); waiting || handing {
		h.shedAt = min(h.shedAt, now+shedGap/20)
	}
	// A quota is not worth a second copy, nor the site's standing still until there is another.
	if l.log.Refuse(nil); stuck && (!h.plan.PostHasAll() || self.Overfull > 0) {
		l.log.Refuse(errLastCopy)
	}
	h.fetcher.Review() // the share may have changed
}

// keepingSpares lists the spares that have made themselves known, and neither lead nor have been revoked.
// A post that was replaced counts as any other member, but one that only stood in is a spare again.
func (l *replica) keepingSpares() []site.Member {
	spares := l.keys.Appointees()
	for term := range l.term.Line {
		if !term.StandIn || term == l.term {
			spares = slices.DeleteFunc(spares, func(spare site.Member) bool { return spare.ID == term.Holder })
		}
	}
	return spares
}

// handOver gets dismissed packets that are in the way to the post, and reports whether there may be more.
func (l *replica) handOver(now time.Duration) bool {
	branch, segment, leaving := l.shelf.Leaving()
	if leaving {
		if held, answered := l.history.plan.HandOver(now, branch, segment); answered {
			l.shelf.HandedOver(now, branch, segment, held)
		}
	}
	return leaving
}

func (l *replica) keptBy(now time.Duration, id site.ID) stretch.Set {
	l.shedBy(now + shedGap/20)
	return l.history.plan.KeptBy(now, id)
}

func (l *replica) newKeeper() *keep.Keeper {
	return keep.New(l.me.ID, l.log.SegmentPackets(), keeperHost{l}).Remember(l.state.Met.Rooms, l.state.Met.Returned)
}

// keeperHost is the replica as a keep.Node.
type keeperHost struct{ l *replica }

func (h keeperHost) Flood(subject uint64, raw []byte) {
	h.l.tellOthers(nil, subject, raw, control.Soon)
}

func (h keeperHost) Prove(now time.Duration, n uint64, done func(time.Duration, store.Spans)) {
	h.l.log.Prove(now, n, func(now time.Duration, held store.Spans) {
		if h.l.inMemory {
			held = nil
		}
		done(now, held)
	})
}

func (h keeperHost) holdsTerm() bool {
	l := h.l
	return l.me.IsPost() && l.term != nil && l.keys.IsHolder(message.Ballot{Term: l.term.Term, Holder: l.term.Holder}, l.me.ID, l.me.SignKey)
}

func (h keeperHost) Credential() []byte {
	switch me := h.l.me; {
	case h.holdsTerm():
		return nil
	case me.IsPost() && me.Post.Appointment != nil:
		return me.Post.Appointment
	default:
		return me.Certificate
	}
}

func (h keeperHost) Sign(fields message.Fields, tail []byte) []byte {
	if h.holdsTerm() {
		return h.l.keys.SignAsPost(h.l.term.Term, fields, tail)
	}
	return h.l.keys.Sign(fields, tail)
}

func (h keeperHost) Trust(id site.ID, credential, raw []byte) keep.Trust {
	l, trust := h.l, keep.Full
	var signer site.Member
	if len(credential) == 0 && l.term != nil {
		signer = site.Member{ID: l.term.Holder, SignKey: l.keys.PostKey(l.term.Term)}
	} else if spare, err := l.me.CheckAppointment(credential, l.notary.Verify); err == nil {
		signer = site.Member{ID: spare.ID, SignKey: spare.Key}
	} else if tablet, err := l.me.CheckCertificate(credential, l.notary.Verify); err == nil {
		signer, trust = tablet, keep.Half
	}
	if signer.ID != id || l.keys.Shuns(&signer) || !l.notary.Check(signer.SignKey, raw) {
		return keep.None
	}
	return trust
}

func (l *replica) heardOfKeeping(now time.Duration, from *neighbour, raw []byte) {
	if _, tail, ok := message.Decode[message.Roll](raw); ok && len(tail) >= 4 {
		l.heardRoom(now, from, tail)
	} else if l.history.plan.Hear(now, raw, func(subject uint64) { l.tellOthers(from, subject, raw, control.Soon) }) {
		l.shedBy(now + shedGap/100)
	}
}

func (l *replica) heardOfHandover(now time.Duration, from *neighbour, raw []byte) {
	if l.history.plan.HearOfHandover(now, raw, l.shelf.Mind, func(subject uint64) { l.tellOthers(from, subject, raw, control.Soon) }) {
		l.shedBy(now + shedGap/100)
	}
}

func (l *replica) shedBy(at time.Duration) { l.history.shedAt = min(l.history.shedAt, at) }

// Shed is the packet before which the node may have shed history, or never fetched it.
func (l *replica) Shed() uint64 { return l.log.Trimmed() }
