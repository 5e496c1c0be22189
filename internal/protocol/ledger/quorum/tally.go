package quorum

import (
	"cmp"
	"math"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
)

const (
	// RoundPatience is how long a batch waits for a round to cover it, before one is made without.
	RoundPatience = 132 * time.Millisecond
	// maxLag is how far numbering may run ahead of acceptance, beyond the usual trip.
	maxLag = 5 * time.Second
	// mostUnaccepted is how many packets it may run ahead while acceptance stands still. Every tablet must
	// fetch them, though no promise counts them yet, and the slowest link takes 10 s over these.
	mostUnaccepted = 10 * assume.SlowestLink
	// mostOverdue is the same while acceptance moves, but late. The only witness left may be behind that link, and
	// must catch up within a minute.
	mostOverdue = 4 * mostUnaccepted
	// maxTrip bounds what counts as usual, or a backlog that kept growing would never seem late.
	maxTrip = 5 * time.Second
	// The post asks one hop further for receipts after reachShort with too few witnesses, or after
	// reachStall with a batch unconfirmed. Every reachReview it lets go of those that it does not need.
	reachShort  = 300 * time.Millisecond
	reachStall  = 1500 * time.Millisecond
	reachReview = 3 * time.Second
	// slowReach is as far as it asks while receipts come, but late. A slow neighbour must not set
	// everyone's delay, yet on a narrow cut all are late, and asking further would not help.
	slowReach = 3
)

// Position is a length of the log, in both of its units.
type Position struct{ Packets, Updates uint64 }

type batchEnd struct {
	Position
	signedAt time.Duration
}

// Tally is the post's count of who holds what, for one term.
type Tally struct {
	// Confirmed is how much a quorum has synced along with its mark. It starts at nothing in each term.
	Confirmed Position

	term     *lineage.Term
	keys     *authority.Keys
	marked   func() uint64
	receipts receipts
	// counted is the panel. The receipts of others only show who could join it.
	counted panel.Members
	scratch receipts
	race    race
	clock   clock
	head    Position
	// ends are the signed packets beyond Confirmed. Marks fall only there, where tablets can verify.
	ends    []batchEnd
	movedAt time.Duration // when Confirmed last grew, or had nothing to wait for
	awaited uint64        // the end of the last batch that a publisher waits for
	// trip is the usual time from signing a batch to confirming it: links, queues, decoding and disks.
	trip time.Duration

	reach   uint8
	reachAt time.Duration // when reach was last set or reviewed
}

// NewTally begins a term. marked says how far the node's mark reaches.
func NewTally(now time.Duration, term *lineage.Term, keys *authority.Keys, marked func() uint64) *Tally {
	start := Position{term.First, term.Before}
	return &Tally{
		term: term, keys: keys, marked: marked, head: start, ends: []batchEnd{{start, now}}, awaited: term.First,
		reach: 1, movedAt: now, reachAt: now,
	}
}

// Numbered says how much the post has put into packets.
func (t *Tally) Numbered(now time.Duration, head Position) {
	if t.Settled() {
		t.movedAt = now
	}
	t.head = head
}

// Signed says that a signature covers the log up to end.
func (t *Tally) Signed(now time.Duration, end Position, awaited bool) {
	if t.ends = append(t.ends, batchEnd{end, now}); awaited {
		t.awaited = end.Packets
	}
}

// Settled reports that all that is numbered is confirmed.
func (t *Tally) Settled() bool { return t.Confirmed == t.head }

// Heard reports whether a receipt, direct or relayed, is true and news. Nobody can hold more than was sent.
func (t *Tally) Heard(now time.Duration, from Peer, raw []byte, sent uint64) bool {
	r, ok := parseRelayed(from.Port, raw, t.term.Term.Nonce)
	if heard, _, direct := message.Decode[message.Receipt](raw); direct {
		r = receipt{witness: from.ID, disk: heard.Disk, held: heard.Held, marked: min(heard.Held, heard.Marked), echo: heard.Echo, hops: 1, via: from.Port}
		ok = heard.Term == t.term.Term && from.Key.Equal(t.keys.TabletKey(from.ID))
	}
	if !ok || r.held > sent || !t.receipts.isNews(r) || !t.keys.IsWelcome(r.witness) || r.signed != nil && !t.keys.SignedByTablet(r.witness, r.signed) {
		return false
	}
	// One that was on a longer way when the circle shrank must not have a neighbour forgotten with those beyond.
	if at := t.receipts.of(r.witness); at >= 0 && t.receipts[at].hops == 1 && r.hops > t.reach {
		r.hops, r.via = 1, t.receipts[at].via
	}
	r.signed = nil
	t.renew(now, &r)
	t.receipts.add(r)
	return true
}

// Left forgets the witnesses behind a link that has ended.
func (t *Tally) Left(port control.Port) {
	t.receipts.forget(func(r receipt) bool { return r.via == port })
}

// ForgetRevoked forgets the witnesses that are no longer in good standing.
func (t *Tally) ForgetRevoked() {
	t.receipts.forget(func(r receipt) bool { return t.keys.TabletKey(r.witness) == nil })
}

// Held is how many packets a quorum has synced.
func (t *Tally) Held() uint64 {
	packets, _ := t.ofPanel().agreed(held)
	return packets
}

// endWithin is the last signed end at or before packets, and how many of ends lead up to it.
func (t *Tally) endWithin(packets uint64) (end Position, count int) {
	for count < len(t.ends) && t.ends[count].Packets <= packets {
		end = t.ends[count].Position
		count++
	}
	return end, count
}

// AtMark is where the post's marks end.
func (t *Tally) AtMark() Position {
	end, _ := t.endWithin(t.marked())
	return cmp.Or(end, t.Confirmed)
}

// Markable is as far as the post may sign a mark, within limit, and how soon one should go. Witnesses sync
// only for rounds, so that keeps marks few.
func (t *Tally) Markable(limit uint64) (uint64, control.Urgency) {
	end, _ := t.endWithin(min(t.Held(), limit))
	if t.marked() < t.awaited {
		return end.Packets, control.Now
	}
	return end.Packets, control.Soon
}

// Confirm moves Confirmed on to what a quorum holds with its mark, as far as the post's own saved mark.
func (t *Tally) Confirm(now time.Duration, savedMark uint64) {
	packets, ok := t.ofPanel().agreed(marked)
	end, count := t.endWithin(min(packets, savedMark))
	if !ok || count == 0 {
		return
	}
	if t.Confirmed.Packets >= t.term.First && end.Packets > t.term.First { // the term's opening made no trip
		t.trip += (min(t.Lag(now), maxTrip) - t.trip) / 8
	}
	t.Confirmed, t.ends, t.movedAt = end, t.ends[count:], now
}

// Lag is the age of the oldest batch that is not confirmed.
func (t *Tally) Lag(now time.Duration) time.Duration {
	if len(t.ends) == 0 {
		return 0
	}
	return now - t.ends[0].signedAt
}

// StalledFor is how much longer than a usual trip acceptance has stood still.
func (t *Tally) StalledFor(now time.Duration) time.Duration {
	if t.Settled() {
		return 0
	}
	return max(0, now-t.movedAt-t.trip)
}

// TooFarAhead reports that numbering must wait for acceptance.
func (t *Tally) TooFarAhead(now time.Duration) bool {
	late, most := t.Lag(now)-t.trip, uint64(mostOverdue)
	// Before a first trip is known, standing still may only be a long loop.
	if t.trip > 0 && t.StalledFor(now) > reachStall || t.Witnesses(now) < Size {
		most = mostUnaccepted
	}
	return late > maxLag || late > reachStall && t.head.Packets-t.Confirmed.Packets > most
}

// Reach is how many hops from a post with that many neighbours are to send receipts. It forgets those beyond.
func (t *Tally) Reach(neighbours int) uint8 {
	reach := t.reach
	if neighbours < Size {
		reach = max(reach, Size)
	}
	t.receipts.forget(func(r receipt) bool { return r.hops > reach })
	return reach
}

// AdjustReach keeps the circle of witnesses as small as will do, and reports whether it has looked at it afresh.
// Receipts are not to blame for being late while the post's own disk fails.
func (t *Tally) AdjustReach(now time.Duration, neighbours int, diskWorks bool) bool {
	since, reach := now-t.reachAt, t.Reach(neighbours)
	short := t.Willing(now) < Size
	late := t.Lag(now) > reachStall && diskWorks
	stalled := late && (reach < slowReach || t.StalledFor(now) > reachStall)
	switch {
	case neighbours == 0:
		t.reach = 1
	case short && since >= reachShort || stalled && since >= reachStall/2:
		t.reach = reach%maxReach + 1 // starting over makes every witness say again what it holds
	case !short && !late && since >= reachReview:
		nearness, _ := t.receipts.agreed(func(r receipt) uint64 {
			if r.held < t.marked() || now >= r.liveUntil {
				return 0
			}
			return math.MaxUint8 - uint64(r.hops)
		})
		t.reach = min(t.reach, uint8(math.MaxUint8-nearness))
	default:
		return false
	}
	t.reachAt = now
	return true
}

// Widened reports that more than the post's own neighbours are on duty.
func (t *Tally) Widened() bool { return t.reach > 1 }
