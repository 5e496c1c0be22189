package repeat

import (
	"cmp"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/store"
)

// This file alone decides whether a recovered update is later than what the stream has. See journal/superseded-updates.md.

const (
	// clockSlack is how far two posts' clocks may be seen to differ, and still be used.
	clockSlack = 10 * time.Second
	// unnumbered stands for the number and the packet of an update that has neither yet.
	unnumbered = math.MaxUint64
)

// version is as much of an update as orders it among others about the same thing.
type version struct {
	publisher packet.Publisher
	counter   uint64
	// It is number seq of the post's history, and ends in packet n.
	seq, n uint64
	// event is a hash of its packet.Event, or 0, and content one of its body.
	event, content uint64
	// place is where it was first accepted, and twin where another side of a split had it: as the same event, or else retried on one of them. time is the earlier one's.
	place, twin packet.Origin
	time        time.Time
	// loggedAt is the time of packet n, or zero.
	loggedAt time.Time
	// The post had heard of a recovered one before it made packet knownAt, and by knownBy if that is set.
	knownAt uint64
	knownBy time.Time
	// byPlace marks an unjudged one of an earlier release, and predated a retry whose twin is the first copy.
	recovered, retried, predated, judged, superseded, unjudged, byPlace bool
	// backdated marks a removal whose time is that of the value which it is meant for.
	backdated bool
}

// versionOf takes an update that ends in packet n, as a term's number seq.
func (e *Events) versionOf(r packet.Record, n uint64, term packet.Term, seq uint64) version {
	v := version{publisher: r.Publisher, counter: r.Counter, seq: seq, n: n, place: r.Origin, time: r.Time, knownAt: n, recovered: r.Recovered}
	v.unjudged, v.byPlace, v.content = r.Unjudged, r.Unjudged && r.Early, xxhash.Sum64(r.Body)
	if event, is := r.Event(); is {
		v.event = xxhash.Sum64(event.Name)
	}
	if !r.Recovered {
		if v.place = (packet.Origin{Term: term, Seq: seq}); v.time.IsZero() {
			v.time = e.timeOfDay() // its packet is yet to be stamped
		}
	}
	if label, _, _ := r.CutLabel(); !label.AsOf.IsZero() && label.AsOf.Before(v.time) {
		v.time, v.backdated = label.AsOf.Add(time.Millisecond-1), true
	}
	return v
}

func (e *Events) waitingVersion(r packet.Record) version {
	return e.versionOf(r, unnumbered, e.x.term.Term, unnumbered)
}

// SubjectOf is a hash of an update's subject. It reports false if there is none, and for a crew's report, which goes by its stamp or rank.
func SubjectOf(r packet.Record) (hash uint64, has bool) {
	label, _, _ := r.CutLabel()
	return xxhash.Sum64String(label.Subject), label.Subject != "" && label.Sender == ""
}

// WentOnAt is the number of the update with which r's publisher went on without it, or zero if this history did not take that one itself.
func (e *Events) WentOnAt(now time.Duration, r packet.Record) (first uint64, known bool) {
	breaks, err := e.x.Breaks(r.Publisher)
	if e.x.rereadIfLost(now, err); err != nil {
		return 0, false
	}
	inItsPlace := func(_, _ uint64, _ packet.Packet, end packet.Piece) Standing {
		if end.Recovered {
			return Absent
		}
		return Present
	}
	for _, reached := range breaks {
		if reached <= r.Counter || reached == mostBroken {
			continue
		}
		if seq, s := e.x.searchBlocks(now, r.Publisher, reached, inItsPlace); s == Unindexed {
			return 0, false
		} else if s == Present && (first == 0 || seq < first) {
			first = seq
		}
	}
	return first, true
}

// Heard is how many packets a post had made when it first heard of a stranded one, and what its clock showed.
// Any that it has made since is the later, whatever the clocks say.
type Heard struct {
	Head uint64
	Time time.Time
	// First is zero unless the branch itself shows the update to be a retry.
	First FirstCopy `json:"-"`
}

// FirstCopy is where and when another side took an update that a branch has as a retry.
type FirstCopy struct {
	Origin packet.Origin
	Time   time.Time
}

// Supersedes reports that the subject of a stranded or late update has a later one. It follows ReadFor.
// A late one has no origin, and stands just before number wentOnAt.
func (e *Events) Supersedes(r packet.Record, heard Heard, wentOnAt uint64) bool {
	subject, has := SubjectOf(r)
	if !has {
		return false
	}
	if held := e.subjects.get(subject).holder; held.seq < wentOnAt {
		return held.publisher == r.Publisher && held.counter > r.Counter
	}
	late := e.waitingVersion(r)
	late.knownAt, late.knownBy = heard.Head, heard.Time
	if r.Origin, r.Time = heard.First.Origin, heard.First.Time; r.Origin.Seq > 0 && e.pair(&late, e.waitingVersion(r)) {
		late = late.firstCopy()
	}
	return !e.follows(late, e.latestOf(e.subjects.get(subject)))
}

// HoleFor is the end of the unreadable packets that may hold such a later one, or 0. hasRival says that some update of that subject
// can be read between the fork and them, which only the post could set against it.
func (e *Events) HoleFor(r packet.Record) (end uint64, hasRival bool) {
	subject, _ := SubjectOf(r)
	held, from := e.subjects.get(subject).holder, e.x.firstPlaceFor(r)
	if hasRival = held.seq > 0 && held.n >= from && !held.unjudged; hasRival {
		from = held.n
	}
	if e.missed.Within(store.Span{From: from, To: unnumbered}) == 0 {
		return 0, false
	}
	return e.missed.End(), hasRival
}

// AddHidden takes the table's entry of a subject, which may be from a packet that cannot be read now.
func (e *Events) AddHidden(holder packet.Entry) {
	subject, _ := SubjectOf(holder.Record)
	if held := e.subjects.get(subject).holder; holder.Seq > held.seq || held.unjudged { // the table may have dropped that one
		e.add(holder.Record, e.missed[0].From, holder.Origin.Term, holder.Seq, time.Time{})
	}
}

// laterOf takes two versions in either order.
func (e *Events) laterOf(first, second version) version {
	if first.place != second.place && first.seq > second.seq {
		first, second = second, first
	}
	if second.judged || e.follows(second, first) {
		return second
	}
	return first
}

// follows reports whether an update that comes after held in the stream is the later too. Clocks count only where nothing else does.
func (e *Events) follows(late, held version) bool {
	if !late.recovered || held.seq == 0 {
		return true
	}
	fork := lineage.Share(e.x.terms.Find(late.place.Term), e.x.term)
	switch besideTwin := held.twin.Seq > 0 && e.onOneSide(late.place, held.twin); {
	case late.byPlace:
		return isAfter(late.place, held.place) // as the state has it
	case held.seq <= min(fork.Updates, late.place.Seq):
		return true
	case e.countsAlike(late, held) && late.counter != held.counter:
		return late.counter > held.counter
	case besideTwin && (late.place.Seq >= held.twin.Seq || !held.retried): // to precede what may be the retry shows nothing
		return late.place.Seq >= held.twin.Seq
	case e.onOneSide(late.place, held.place) && (late.place.Seq >= held.place.Seq || held.twin.Seq == 0):
		return late.place.Seq >= held.place.Seq
	case !held.recovered && !held.backdated && (held.twin.Seq == 0 || besideTwin) && held.n >= late.knownAt:
		return false
	}
	return late.time.After(held.time) && e.clocksAgree(fork.Packets, held, late)
}

// clocksAgree is false if the times show that the branch's clock was ahead of this history's: the stranded update is from
// the future, or this history's packets went back in time after the fork. An update's own time may be from any earlier branch.
func (e *Events) clocksAgree(fork uint64, held, late version) bool {
	before := e.timeOf(max(fork, 1) - 1)
	wentBack := func(after time.Time) bool { return !after.IsZero() && before.Sub(after) >= clockSlack }
	return late.time.Sub(cmp.Or(late.knownBy, e.timeOfDay())) < clockSlack && !wentBack(e.timeOf(fork)) && !wentBack(held.loggedAt)
}

// timeOf is for the packets beside a fork, which are asked for with every update, and must not cost a read each time.
func (e *Events) timeOf(n uint64) time.Time {
	if e.forkTimes[n].IsZero() {
		p, _ := packet.Parse(e.x.packet(n))
		e.forkTimes[n] = p.Time()
	}
	return e.forkTimes[n]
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
