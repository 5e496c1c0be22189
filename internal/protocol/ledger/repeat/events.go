package repeat

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/store"
)

const (
	// mostCopies bounds the packets that one search reads. An event that is in more has no time of its own.
	mostCopies = 256
	// eventStep is how many updates are read at a time. A packet counts as packetCost of them.
	eventStep, packetCost = 8192, 8
)

// Events finds, by content, the events of the post's history since a fork. It exists only around a rescue or a change of term, so that
// an unbroken stream pays nothing. What it cannot read counts as absent, and the event then comes twice.
type Events struct {
	x *Indexer
	// It has been given all that ends from packet from on, but for unread.
	from   uint64
	unread store.Spans
	// It has looked for rescues back to packet looked, which has lookedAfter updates before it.
	looked, lookedAfter uint64
	// latest has, by a hash of the subject, the last place of an event that readers get.
	latest map[uint64]packet.Origin
}

// Events is for the post, which must Add each update that it numbers from now on.
func (x *Indexer) Events() *Events {
	return &Events{x: x, from: x.unreleased().To, looked: x.unreleased().To, lookedAfter: math.MaxUint64, latest: map[uint64]packet.Origin{}}
}

// nameOf stands in the index for a publisher, whose one update has packets in the place of blocks.
func nameOf(event packet.Event) (name packet.Publisher) {
	binary.BigEndian.PutUint64(name[copy(name[:], "an event"):], xxhash.Sum64(event.Name))
	return name
}

func placeOf(r packet.Record, term packet.Term, seq uint64) packet.Origin {
	if r.Recovered {
		return r.Origin
	}
	return packet.Origin{Term: term, Seq: seq}
}

// nextPlace is for an update that has no number yet.
func (e *Events) nextPlace(r packet.Record) packet.Origin {
	return placeOf(r, e.x.term.Term, math.MaxUint64)
}

func isAfter(a, b packet.Origin) bool {
	return cmp.Or(a.Term.Compare(b.Term), cmp.Compare(a.Seq, b.Seq)) > 0
}

// onOneSide reports that one history has both places.
func (e *Events) onOneSide(a, b packet.Origin) bool {
	if isAfter(a, b) {
		a, b = b, a
	}
	return a.Term == b.Term || a.Seq <= lineage.Share(e.x.terms.Find(a.Term), e.x.terms.Find(b.Term)).Updates
}

// Add takes an update that ends in packet n, as a term's number seq.
func (e *Events) Add(r packet.Record, n uint64, term packet.Term, seq uint64) {
	if event, ok := r.Event(); ok {
		e.x.Add(nameOf(event), 1, n)
		if !r.Echo {
			e.show(event, placeOf(r, term, seq))
		}
	}
}

func (e *Events) show(event packet.Event, at packet.Origin) {
	if isAfter(at, e.latest[event.About]) {
		e.latest[event.About] = at
	}
}

// ReadFor takes a step through the history since a stranded update's fork, and reports whether it has read all of that.
func (e *Events) ReadFor(now time.Duration, r packet.Record) bool {
	e.reachForkOf(r)
	return e.readOn(now)
}

// ReadSince is ReadFor, for all that has been recovered since an event was heard.
func (e *Events) ReadSince(now time.Duration, heard packet.Origin) bool {
	for cost, had := 0, e.sharedWith(heard); e.looked > 0 && e.lookedAfter > had; cost++ {
		if cost == eventStep {
			return false
		}
		e.looked--
		p, err := packet.Parse(e.x.packet(e.looked))
		if e.lookedAfter = p.Before; err != nil {
			e.looked = 0
			break
		}
		for _, end := range p.Ends() {
			if end.Labelled && end.Origin.Seq > 0 {
				e.reachForkOf(end.Record)
			}
		}
	}
	return e.readOn(now)
}

// sharedWith counts the updates up to a place that this history has too. A term that it does not know rules none out.
func (e *Events) sharedWith(place packet.Origin) uint64 {
	if term := e.x.terms.Find(place.Term); term != nil {
		return min(place.Seq, lineage.Share(term, e.x.term).Updates)
	}
	return math.MaxUint64
}

// isRecoveredSince reports that the history in which an event was heard then lacked this one's recovered update seq.
// A history that has been lost can have recovered only from older terms.
func (e *Events) isRecoveredSince(heard, origin packet.Origin, seq uint64) bool {
	shared := e.sharedWith(heard)
	hadOrigin := !isAfter(origin, heard) && e.onOneSide(origin, heard)
	return seq > shared && !hadOrigin && (shared == heard.Seq || !heard.Term.After(origin.Term))
}

func (e *Events) reachForkOf(r packet.Record) {
	if since := e.x.firstPlaceFor(r); since < e.from {
		e.unread.Add(store.Span{From: since, To: e.from})
		e.from = since
	}
}

func (e *Events) readOn(now time.Duration) bool {
	x := e.x
	for cost := 0; len(e.unread) > 0 && cost < eventStep; cost += packetCost {
		n := e.unread[0].From
		e.unread.Remove(store.Span{From: n, To: n + 1})
		e.read(n, func(found packet.Record, p packet.Packet, seq uint64) {
			e.Add(found, n, p.Term, seq)
			cost += 1 + len(found.Body)/packet.Capacity
		})
	}
	if x.Full() {
		x.save(now)
	}
	return len(e.unread) == 0
}

// read gives the labelled updates that end in packet n.
func (e *Events) read(n uint64, take func(r packet.Record, p packet.Packet, seq uint64)) {
	x := e.x
	if n >= x.unreleased().To { // the index may name a packet of another history
		return
	}
	x.tail.Seal(n) // a packet must not grow once it has been expanded
	p, _ := packet.Parse(x.packet(n))
	for seq, end := range p.Ends() {
		if !end.Labelled {
			continue
		}
		if found, _, whole := x.bodies.Update(x.packet, n, p, end); whole {
			take(found, p, seq)
		}
	}
}

// Admit judges an update that is about to wait for its number, behind some others of the same event.
// It is an echo if readers get that event from other sides of a split more often than its own side has had it so far.
// A copy that the history had before a new update was heard is of an earlier sending, and does not count.
func (e *Events) Admit(now time.Duration, r packet.Record, event packet.Event, heard packet.Origin, waiting []packet.Record) (isEcho bool) {
	place, surplus, shownAt := e.nextPlace(r), 0, packet.Origin{}
	count := func(other packet.Record, at packet.Origin, mayBeSame bool) {
		if e.onOneSide(at, place) {
			surplus--
		}
		isOtherSending := other.Publisher == r.Publisher && other.Counter != r.Counter && !e.onOneSide(at, place) // by a bridge that changed sides
		if mayBeSame && !isOtherSending && !other.Echo && (other.Urgent || !r.Urgent) {
			if surplus++; isAfter(at, shownAt) {
				shownAt = at
			}
		}
	}
	for _, other := range waiting {
		count(other, e.nextPlace(other), true)
	}
	packets, err := e.x.Blocks(nameOf(event), 1, nil)
	e.x.rereadIfLost(now, err)
	slices.Sort(packets)
	if packets = slices.Compact(packets); err == nil && len(packets) <= mostCopies {
		for _, n := range packets {
			e.x.Searched++
			e.read(n, func(found packet.Record, p packet.Packet, seq uint64) {
				if other, ok := found.Event(); ok && other.StandsFor(event) {
					count(found, placeOf(found, p.Term, seq), r.Recovered || !found.Recovered || e.isRecoveredSince(heard, found.Origin, seq))
				}
			})
		}
		isEcho = surplus > 0 && !e.needsPlace(event, shownAt, place, r.Urgent && !r.Recovered)
	}
	if !isEcho && r.Recovered { // it is never refused
		e.show(event, place)
	}
	return isEcho
}

// needsPlace reports that a reader who goes by places would keep an older update of the subject, but for the event's later place.
// If it may be an alarm that is raised again, even what followed its first copy counts as older.
func (e *Events) needsPlace(event packet.Event, shownAt, place packet.Origin, mayBeRaisedAgain bool) bool {
	latest := e.latest[event.About]
	mayBeLatest := isAfter(place, latest) || event.About == 0 && isAfter(place, shownAt)
	return mayBeLatest && isAfter(latest, shownAt) && (mayBeRaisedAgain || !e.onOneSide(latest, shownAt))
}
