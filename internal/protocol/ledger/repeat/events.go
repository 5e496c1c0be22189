package repeat

import (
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
	// rereadGap is the rest before packets that could not be read are tried again.
	rereadGap = 5 * time.Second
)

// Events has the events of the post's history since a fork, by content, and the latest update of each subject there. It exists only around a
// rescue or a change of term, so that an unbroken stream pays nothing. An event that it cannot read counts as absent, and then comes twice.
type Events struct {
	x         *Indexer
	timeOfDay func() time.Time
	// It has been given all that ends from packet from on, but for what is unread, or was missed for a hole.
	from           uint64
	unread, missed store.Spans
	rereadAt       time.Duration
	// heldAtMiss is how many packets the log had up to the end of missed, when that was last read.
	heldAtMiss uint64
	// readableTo has the counter of a key up to which missed is known to hide none.
	readableTo map[packet.Publisher]uint64
	// It has looked for rescues back to packet looked, which has lookedAfter updates before it.
	looked, lookedAfter uint64
	// By a hash of the subject, these have its last updates, and the latest event that readers get.
	subjects contests
	latest   map[uint64]version
	// disputed are the subjects of which a second copy has come to light since the last Restate.
	disputed  []uint64
	forkTimes map[uint64]time.Time // see timeOf
}

// Events is for the post, which must Add each update that it numbers from now on.
func (x *Indexer) Events(timeOfDay func() time.Time) *Events {
	end := x.unreleased().To
	return &Events{
		x: x, timeOfDay: timeOfDay, from: end, looked: end, lookedAfter: math.MaxUint64,
		subjects: newContests(), latest: map[uint64]version{}, readableTo: map[packet.Publisher]uint64{}, forkTimes: map[uint64]time.Time{},
	}
}

// nameOf stands in the index for a publisher, whose one update has packets in the place of blocks.
func nameOf(event packet.Event) (name packet.Publisher) {
	binary.BigEndian.PutUint64(name[copy(name[:], "an event"):], xxhash.Sum64(event.Name))
	return name
}

// Add takes an update that has just been packed, and ends in packet n, as a term's number seq.
func (e *Events) Add(r packet.Record, n uint64, term packet.Term, seq uint64) {
	e.add(r, n, term, seq, e.timeOfDay())
}

func (e *Events) add(r packet.Record, n uint64, term packet.Term, seq uint64, loggedAt time.Time) {
	if r.Unnumbered || r.Echo && !r.Urgent { // an alarm may have been raised again
		e.Repeats(r)
	}
	if r.Unnumbered {
		return
	}
	event, isEvent := r.Event()
	if isEvent && !r.Restated {
		e.x.Add(nameOf(event), 1, n)
	}
	if !r.Labelled || r.Echo {
		return
	}
	v := e.versionOf(r, n, term, seq)
	if v.loggedAt = loggedAt; isEvent && !r.Superseded {
		e.latest[event.About] = e.laterOf(e.latest[event.About], v)
	}
	if subject, has := SubjectOf(r); has {
		v.judged, v.superseded = !v.unjudged, r.Superseded
		e.subjects.put(subject, e.enter(e.subjects.get(subject), v))
	}
}

// ReadFor takes a step through the history since a stranded update's fork, and reports whether it has read all of that.
func (e *Events) ReadFor(now time.Duration, r packet.Record) bool {
	e.reachForkOf(r)
	return e.readOn(now)
}

// ReadSince is ReadFor, for all that has been recovered since an event was heard.
func (e *Events) ReadSince(now time.Duration, heard packet.Origin) bool {
	for cost, had, began := 0, e.sharedWith(heard), e.x.clock(); e.looked > 0 && e.lookedAfter > had; cost++ {
		if cost == eventStep || e.x.clock()-began >= LongStep {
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
		e.unread.Add(store.Span{From: since, To: e.x.unreleased().To}) // all again, since a later packet may date an update of these
		e.from = since
	}
}

func (e *Events) readOn(now time.Duration) bool {
	x := e.x
	// What has been mended must be read before anything is judged, since the post no longer counts it as a hole.
	if now >= e.rereadAt || e.isMended() {
		e.unread, e.missed = e.unread.With(e.missed), nil
	}
	for cost, began := 0, x.clock(); len(e.unread) > 0 && cost < eventStep && x.clock()-began < LongStep; cost += packetCost {
		n, end := e.unread[0].From, e.unread[0].From+1
		whole := e.x.readLabelled(n, func(found packet.Record, p packet.Packet, seq uint64) {
			searched := x.Searched
			e.CheckKey(now, found) // if the index cannot say yet, the next of that key asks again
			cost += int(x.Searched-searched) * packetCost
			e.add(found, n, p.Term, seq, p.Time())
			subject, _ := SubjectOf(found)
			cost += 1<<(2*e.subjects.get(subject).widenings) + len(found.Body)/packet.Capacity
		})
		if !whole {
			held, _ := x.node.Log.NextHeld(end)
			end = min(max(end, held), e.unread[0].To)
			e.miss(store.Span{From: n, To: end})
		}
		e.unread.Remove(store.Span{From: n, To: end})
		e.rereadAt = now + rereadGap
	}
	if x.Full() {
		x.save(now)
	}
	return len(e.unread) == 0 && !e.isMended()
}

func (e *Events) miss(packets store.Span) {
	wasMended := e.isMended()
	clear(e.readableTo)
	if e.missed.Add(packets); !wasMended {
		e.heldAtMiss = e.x.node.Log.CountWithin(0, e.missed.End())
	}
}

func (e *Events) isMended() bool {
	return len(e.missed) > 0 && e.x.node.Log.CountWithin(0, e.missed.End()) > e.heldAtMiss
}

// Admit judges an update that is about to wait for its number, behind some others of the same event.
// It is a second copy if readers get that event from other sides of a split more often than its own side has had it so far.
// A copy that the history had before a new update was heard is of an earlier sending, and does not count.
// A second copy is an echo, unless readers need it again, as they do if it isOutranked by one that waits.
func (e *Events) Admit(now time.Duration, r packet.Record, event packet.Event, heard packet.Origin, waiting []packet.Record, isOutranked bool) (isEcho, isAgain bool) {
	own, surplus, withoutSubject, shown := e.waitingVersion(r), 0, 0, version{}
	count := func(other packet.Record, v version, mayBeSame bool) {
		if e.onOneSide(v.place, own.place) {
			surplus--
		}
		isOtherSending := other.Publisher == r.Publisher && other.Counter != r.Counter && !e.onOneSide(v.place, own.place) // by a bridge that changed sides
		if mayBeSame && !isOtherSending && !other.Echo && (other.Urgent || !r.Urgent) {
			surplus, shown = surplus+1, e.laterOf(shown, v)
		}
	}
	for _, other := range waiting {
		count(other, e.waitingVersion(other), true)
	}
	packets, err := e.x.Blocks(nameOf(event), 1, nil)
	e.x.rereadIfLost(now, err)
	slices.Sort(packets)
	if packets = slices.Compact(packets); err == nil && len(packets) <= mostCopies {
		for _, n := range packets {
			e.x.readLabelled(n, func(found packet.Record, p packet.Packet, seq uint64) {
				other, ok := found.Event()
				v, mayBeSame := e.versionOf(found, n, p.Term, seq), r.Recovered || !found.Recovered || e.isRecoveredSince(heard, found.Origin, seq)
				switch v.loggedAt = p.Time(); {
				case !ok || found.Unnumbered || found.Restated:
				case other.StandsFor(event):
					count(found, v, mayBeSame)
				case event.StandsFor(other) && mayBeSame && !found.Echo && !e.onOneSide(v.place, own.place):
					withoutSubject++
				}
			})
		}
		isEcho = surplus > 0 && !isOutranked && !e.needsPlace(event, shown, own, r.Urgent && !r.Recovered)
		isAgain = surplus+withoutSubject > 0 && !isEcho
	}
	switch {
	case !r.Recovered:
	case !isEcho: // it is never refused
		e.latest[event.About] = e.laterOf(e.latest[event.About], own)
	case !r.Urgent: // an alarm may have been raised again
		e.Repeats(r)
	}
	return isEcho, isAgain
}

// needsPlace reports that readers would keep an older update of the subject, unless they got this copy of the event too.
// If it may be an alarm that is raised again, even what followed its first copy counts as older.
func (e *Events) needsPlace(event packet.Event, shown, own version, mayBeRaisedAgain bool) bool {
	latest := e.latest[event.About]
	mayBeLatest := !own.recovered || event.About != 0 && e.follows(own, latest)
	return mayBeLatest && latest.seq > 0 && latest.place != shown.place && (mayBeRaisedAgain || !e.onOneSide(latest.place, shown.place))
}
