package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"tidecast/internal/base/packet"
)

// Entry is an update that has a subject. It is one string, so that it costs one allocation and views can share it:
// the fields below, and then the update's label and bytes, and the rivals of a report that has no stamp.
type Entry string

// Where each field starts.
const (
	subjectAt   = 0 // where in the entry the subject starts and ends
	flagsAt     = subjectAt + 4
	publisherAt = flagsAt + 1 // and its counter, unless it is early
	counterAt   = publisherAt + len(packet.Publisher{})
	termAt      = counterAt + 8
	nonceAt     = termAt + 4
	placeAt     = nonceAt + 8
	numberAt    = placeAt + 8 // only if it is recovered
	timeAt      = numberAt + 8
	deadlineAt  = timeAt + 8
	standingAt  = deadlineAt // a report with no stamp has this instead
	bodyAt      = deadlineAt + 8
)

const (
	recovered = 1 << iota
	urgent
	removes
	report
	early
	stamped
	disputed
	crossesHole
	unsettled = disputed | crossesHole
	// unjudged is for an entry that is no report. Nobody settles that.
	unjudged = crossesHole
)

// A stamped removal keeps out older values that are still on their way, so it goes only for lack of room. Its deadline just says which is the oldest.
const removalLife = 200 * 365 * 24 * time.Hour

// LeastRemovalLife is how long earlier releases keep one. Their pages lack it after that.
const LeastRemovalLife = 24 * time.Hour

// NewEntry takes an update that ends in packet n. It reports false for one with no subject.
func NewEntry(r packet.Entry, n uint64) (Entry, bool) {
	if label, _, _ := r.CutLabel(); label.Subject != "" {
		return newEntry(r, label, n), true
	}
	return "", false
}

// newEntry takes an update that has that label, with a subject, and ends in packet n.
func newEntry(r packet.Entry, label packet.Label, n uint64) Entry {
	if label.Proof != "" { // only the log needs it
		_, body, _ := r.CutLabel()
		label.Proof = ""
		r.Body, _ = label.Prefix(body) // it is shorter than it was
	}
	var flags byte
	number, at, deadline := uint64(0), uint64(max(r.Time.UnixMilli(), 0)), uint64(0)
	if r.Recovered {
		flags, number = recovered, r.Seq
	}
	if r.Early {
		flags, r.Publisher, r.Counter = flags|early, packet.Publisher{}, 0
	}
	if r.Urgent {
		flags |= urgent
	}
	if label.Removes {
		flags |= removes
	}
	if !label.Stamp.IsZero() {
		if flags |= stamped; label.Removes {
			label.Expires = removalLife
		}
	}
	if label.Expires > 0 {
		deadline = at + uint64(label.Life().Milliseconds())
	}
	if label.Sender == "" && r.Unjudged && !r.Early {
		flags |= unjudged
	} else if label.Sender != "" {
		if flags, deadline = flags&^removes|report, 0; !label.IsTry() {
			deadline = n << rivalsBits
		}
	}
	from := bodyAt + bytes.Index(r.Body, []byte(label.Subject))
	head := append(append(appendSubject(make([]byte, 0, bodyAt), from, label.Subject), flags), r.Publisher[:]...)
	head = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(head, r.Counter), r.Origin.Term.Count)
	for _, field := range [...]uint64{r.Origin.Term.Nonce, r.Origin.Seq, number, at, deadline} {
		head = binary.BigEndian.AppendUint64(head, field)
	}
	return Entry(string(head) + string(r.Body))
}

func appendSubject(to []byte, from int, subject string) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(to, uint16(from)), uint16(from+len(subject)))
}

// Subject shares the entry's memory.
func (e Entry) Subject() string { return string(e[int(e[0])<<8|int(e[1]) : int(e[2])<<8|int(e[3])]) }

func (e Entry) field(at int) uint64 { return binary.BigEndian.Uint64([]byte(e[at : at+8])) }

// Place is the term and number under which the update was first accepted.
func (e Entry) Place() packet.Origin {
	return packet.Origin{Term: packet.Term{Count: uint32(e.field(termAt) >> 32), Nonce: e.field(nonceAt)}, Seq: e.field(placeAt)}
}

// After goes by ranks if both have one, and otherwise by places.
func (e Entry) After(other Entry) bool { return e.compare(other) > 0 }

// Outdates reports that e is later than an unjudged update. An earlier release's pages went by places, and so must any fold of its packets.
func (e Entry) Outdates(unjudged Entry) bool {
	if unjudged.IsEarly() || e.Place().Term == unjudged.Place().Term {
		return e.After(unjudged)
	}
	if e[publisherAt:counterAt] == unjudged[publisherAt:counterAt] {
		return e.field(counterAt) > unjudged.field(counterAt)
	}
	return e.field(timeAt) >= unjudged.field(timeAt)
}

// IsEarly reports that an earlier release first logged it.
func (e Entry) IsEarly() bool { return e[flagsAt]&early != 0 }

func (e Entry) compare(other Entry) int {
	a, b := e.Place(), other.Place()
	return cmp.Or(e.Rank().Compare(other.Rank()), a.Term.Compare(b.Term), cmp.Compare(a.Seq, b.Seq))
}

func (e Entry) has(flags byte) bool { return e != "" && e[flagsAt]&flags != 0 }

// IsReport is true of a crew's entry, which never expires.
func (e Entry) IsReport() bool { return e.has(report) }

// IsUrgent reports that it was published as an order or an alarm.
func (e Entry) IsUrgent() bool { return e.has(urgent) }

// IsStamped reports that it has a Stamp.
func (e Entry) IsStamped() bool { return e.has(stamped) }

// Stamp is zero if it has none.
func (e Entry) Stamp() packet.Stamp {
	if !e.IsStamped() {
		return packet.Stamp{}
	}
	return e.label().Stamp
}

// Publisher is zero if it is early.
func (e Entry) Publisher() packet.Publisher {
	return packet.Publisher([]byte(e[publisherAt:counterAt]))
}

// Name is its update's.
func (e Entry) Name() packet.Name {
	r := e.Record()
	return r.Name(r.Origin)
}

func (e Entry) label() packet.Label {
	label, _, _ := packet.CutPrefix([]byte(e[bodyAt:min(len(e), bodyAt+packet.MaxLabel)])) // newEntry has read it
	return label
}

// Number is the update's number in the stream.
func (e Entry) Number() uint64 {
	if e.Recovered() {
		return e.field(numberAt)
	}
	return e.field(placeAt)
}

// Recovered reports that it came again from a stranded branch.
func (e Entry) Recovered() bool { return e[flagsAt]&recovered != 0 }

// Removes reports that it ends its subject. A table keeps such an entry only if it has a stamp.
func (e Entry) Removes() bool { return e.has(removes) }

// value is as much of an entry as a reader is told of.
func (e Entry) value() Entry {
	if e.Removes() {
		return ""
	}
	return e.alone()
}

// HasExpired reports that it is a value whose time is up by then.
func (e Entry) HasExpired(by time.Time) bool {
	return e != "" && !e.Removes() && 0 < e.deadline() && e.deadline() <= by.UnixMilli()
}

// deadline is in milliseconds since 1970, or 0 for none.
func (e Entry) deadline() int64 {
	if e.IsReport() {
		return 0
	}
	return int64(e.field(deadlineAt))
}

// Record is its update, which is Unjudged while the entry is unsettled, or if its post gave no verdict. Its body is the caller's to keep.
func (e Entry) Record() packet.Entry {
	r := packet.Record{Labelled: true, Body: []byte(e[bodyAt:e.rivalsAt()]), Origin: e.Place(), Recovered: e.Recovered(), Urgent: e.IsUrgent(), Unjudged: e.has(unsettled | unjudged)}
	r.Publisher, r.Counter, r.Early = e.Publisher(), e.field(counterAt), e.IsEarly()
	if at := e.field(timeAt); at > 0 {
		r.Time = time.UnixMilli(int64(at)).UTC()
	}
	return packet.Entry{Record: r, Seq: e.Number()}
}

// Paged is the entry as a page has it. A byte that says how it is unsettled follows a stamped report's own.
func (e Entry) Paged() packet.Entry {
	r := e.Record()
	if r.Unjudged = r.Unjudged && !e.IsReport(); e.isRanked() {
		r.Body = e.appendRivals(r.Body)
	} else if e.IsReport() {
		r.Body = append(r.Body, e[flagsAt]&unsettled)
	}
	return r
}

// FromPage undoes Paged. It reports false for a record that is not an entry.
func FromPage(r packet.Entry) (Entry, bool) {
	label, value, _ := r.CutLabel()
	if label.Subject == "" || label.Sender != "" && len(value) == 0 {
		return "", false
	}
	switch e := newEntry(r, label, 0); {
	case e.isRanked():
		return e.cutRivals(len(value))
	case e.IsReport():
		return e[:len(e)-1].withFlags(e[len(e)-1] & unsettled), true
	default:
		return e, true
	}
}

// Weight is about the most memory that it takes in a table, and 0 for no entry.
func (e Entry) Weight() int {
	if e == "" {
		return 0
	}
	return weightOf(len(e))
}

func weightOf(length int) int { return length - bodyAt + Overhead }
