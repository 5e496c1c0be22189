package record

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"tidecast/internal/base/packet"
)

// Label is what the publisher said of an update that has a subject.
type Label struct {
	Update  uint64
	Subject string
	Removes bool
	Expires time.Duration
	// Stamp is the low half of its stamp's clock, or 0. Of equal ones the later update's is the higher.
	Stamp uint64
}

// Stamp is the time that readers were given with an update that expires, in milliseconds since 1970. Term and Seq are its place.
type Stamp struct {
	Term      Term
	Seq, Time uint64
}

// State is a node's word that the values which its reader of the state then had were exact.
type State struct {
	At   time.Duration
	Node int
	// Joined marks a row which says only that the reader has begun.
	Joined bool
	// Term and Seq are the cursor, and Time is by when subjects had expired, as in a Stamp.
	Term      Term
	Seq, Time uint64
	Partial   bool
	// Sum adds up the ValueHash of so many Values.
	Values int
	Sum    uint64
	// Unjudged has the ValueName of each that was so marked, in order.
	Unjudged string
}

// ValueHash stands for one subject's value, which is the update with that number and Hash.
func ValueHash(subject string, seq, hash uint64) uint64 {
	return Hash(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(subject), seq), hash))
}

// ValueName stands for a ValueHash in a list.
func ValueName(hash uint64) string { return fmt.Sprintf("[%x]", hash) }

// Label records an update's, if it has a subject.
func (r *Recorder) Label(update uint64, label packet.Label) {
	if label.Subject != "" {
		add(r, &r.run.Labels, Label{update, label.Subject, label.Removes, label.Expires, label.Stamp.Clock.Low})
	}
}

// Stamp records one. Repeats are harmless.
func (r *Recorder) Stamp(row Stamp) {
	if _, known := r.stamped.LoadOrStore(row, nil); !known {
		add(r, &r.run.Stamps, row)
	}
}

// State records one.
func (r *Recorder) State(row State) { add(r, &r.run.States, row) }

func labelsTable(rows *[]Label) table {
	return laterTable{tableOf[Label]{"labels.csv", "update,subject,removes,expires_s;stamp", rows,
		func(l *Label) []any { return []any{&l.Update, &l.Subject, &l.Removes, &l.Expires, &l.Stamp} },
		func(a, b Label) int { return cmp.Compare(a.Update, b.Update) }}}
}

func stampsTable(rows *[]Stamp) table {
	return laterTable{tableOf[Stamp]{"stamps.csv", "term,nonce,seq,time_ms", rows,
		func(s *Stamp) []any { return []any{&s.Term.Count, &s.Term.Nonce, &s.Seq, &s.Time} },
		func(a, b Stamp) int {
			return cmp.Or(packet.Term(a.Term).Compare(packet.Term(b.Term)), cmp.Compare(a.Seq, b.Seq))
		}}}
}

func statesTable(rows *[]State) table {
	return laterTable{tableOf[State]{"states.csv", "t_s,node,joined,term,nonce,seq,time_ms,partial,values,sum;unjudged", rows,
		func(s *State) []any {
			return []any{&s.At, &s.Node, &s.Joined, &s.Term.Count, &s.Term.Nonce, &s.Seq, &s.Time, &s.Partial, &s.Values, &s.Sum, &s.Unjudged}
		},
		func(a, b State) int { return cmp.Or(cmp.Compare(a.At, b.At), a.Node-b.Node) }}}
}
