package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"tidecast/internal/base/packet"
)

// Entry is an update that has a subject. It is one string, so that it costs one allocation and views can share it:
// the fields below, and then the update's label and bytes, and a report's rivals.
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
	standingAt  = deadlineAt // a report has this instead
	bodyAt      = deadlineAt + 8
)

const (
	recovered = 1 << iota
	urgent
	removes
	report
	early
)

// NewEntry takes an update that ends in packet n. It reports false for one with no subject.
func NewEntry(r packet.Entry, n uint64) (Entry, bool) {
	label, _, _ := r.CutLabel()
	if label.Subject == "" {
		return "", false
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
	if label.Expires > 0 {
		deadline = at + uint64(label.Expires.Milliseconds())
	}
	if label.Sender != "" {
		flags, deadline = flags&^removes|report, n<<rivalsBits
	}
	from := bodyAt + bytes.Index(r.Body, []byte(label.Subject))
	head := append(append(appendSubject(make([]byte, 0, bodyAt), from, label.Subject), flags), r.Publisher[:]...)
	head = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(head, r.Counter), r.Origin.Term.Count)
	for _, field := range [...]uint64{r.Origin.Term.Nonce, r.Origin.Seq, number, at, deadline} {
		head = binary.BigEndian.AppendUint64(head, field)
	}
	return Entry(string(head) + string(r.Body)), true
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

// IsReport is true of a crew's entry. Its subject is never removed, and never expires.
func (e Entry) IsReport() bool { return e[flagsAt]&report != 0 }

// Rank is zero unless it is a report.
func (e Entry) Rank() packet.Rank { return e.reportLabel().Rank }

func (e Entry) reportLabel() packet.Label {
	if !e.IsReport() {
		return packet.Label{}
	}
	label, _, _ := packet.CutPrefix([]byte(e[bodyAt:min(len(e), bodyAt+packet.MaxLabel)])) // NewEntry has read it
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

// Removes reports that it ends its subject.
func (e Entry) Removes() bool { return e[flagsAt]&removes != 0 }

// deadline is in milliseconds since 1970, or 0 for none.
func (e Entry) deadline() int64 {
	if e.IsReport() {
		return 0
	}
	return int64(e.field(deadlineAt))
}

// Record undoes NewEntry. Its body is the caller's to keep.
func (e Entry) Record() packet.Entry {
	r := packet.Record{Labelled: true, Body: []byte(e[bodyAt:e.rivalsAt()]), Origin: e.Place(), Recovered: e.Recovered(), Urgent: e[flagsAt]&urgent != 0}
	r.Publisher, r.Counter, r.Early = packet.Publisher([]byte(e[publisherAt:counterAt])), e.field(counterAt), e.IsEarly()
	if at := e.field(timeAt); at > 0 {
		r.Time = time.UnixMilli(int64(at)).UTC()
	}
	return packet.Entry{Record: r, Seq: e.Number()}
}

// Weight is about the most memory that it takes in a table, and 0 for no entry.
func (e Entry) Weight() int {
	if e == "" {
		return 0
	}
	return weightOf(len(e))
}

func weightOf(length int) int { return length - bodyAt + Overhead }
