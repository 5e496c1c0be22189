package offers

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/repeat"
	"tidecast/internal/protocol/ledger/table"
)

const (
	// settleRest follows each step of an inquiry, and settleGap a look that has found only updates which wait.
	settleRest, settleGap = 5 * time.Millisecond, 100 * time.Millisecond
	// recheckGap is the least time between inquiries into what was written across a hole. A failing disk may spoil each.
	recheckGap = 5 * time.Second
)

// The lines in which the post's own updates about crews' subjects wait.
var settleLine, shareLine = packet.Publisher([]byte("tidecast settles")), packet.Publisher([]byte("tidecast removes"))

// settling is the post's work on the subjects that its table calls unsettled. The table remembers those, so a later post takes it up.
type settling struct {
	inquiries []*repeat.Inquiry // which take turns
	// answers has the ticket of each subject's true value while that waits, and no other try of the subject has been numbered.
	answers   map[string]*ticket
	recheckAt time.Duration
}

// TendCrews looks for the orders that offers wait for, and settles crews' subjects. It returns when it is next due.
func (d *Desk) TendCrews(now time.Duration) (due time.Duration) {
	return min(d.recallOrders(now), d.settle(now))
}

// settle logs the true values of unsettled subjects, and removes those that are past a member's share.
func (d *Desk) settle(now time.Duration) (due time.Duration) {
	if d.node.Obstacle(now) != "" {
		return control.Never
	}
	d.removeSurplus(now)
	s := &d.settling
	if d.inquire(now); len(s.inquiries) == 0 {
		return control.Never
	}
	q := s.inquiries[0]
	more := q.Step(now)
	for _, subject := range q.Subjects() {
		d.answer(now, q, subject)
	}
	if s.inquiries = s.inquiries[1:]; len(q.Subjects()) > 0 {
		s.inquiries = append(s.inquiries, q)
	}
	if more || len(s.inquiries) > 1 {
		return now + settleRest
	}
	return now + settleGap
}

// inquire starts on the unsettled subjects that no inquiry has. Those that are not disputed can gain nothing while the log has a hole.
func (d *Desk) inquire(now time.Duration) {
	s, onlyDisputed := &d.settling, now < d.settling.recheckAt || d.history.HasHole()
	var unsettled []table.Entry
	for subject := range d.Subjects.Unsettled(onlyDisputed) {
		held, _ := d.Subjects.Held(subject)
		if (held.IsDisputed() || held.IsUnsettled() && !onlyDisputed) && !slices.ContainsFunc(s.inquiries, func(q *repeat.Inquiry) bool { return q.Has(subject) }) {
			unsettled = append(unsettled, held)
		}
	}
	if len(unsettled) > 0 {
		s.inquiries = slices.Insert(s.inquiries, 0, d.history.Inquire(now, unsettled))
		s.recheckAt = now + recheckGap
	}
}

// answer queues a subject's true value, if the inquiry knows that. It takes a number only if readers hold another report.
func (d *Desk) answer(now time.Duration, q *repeat.Inquiry, subject string) {
	held, _ := d.Subjects.Held(subject)
	if !held.IsUnsettled() {
		q.Drop(subject)
		return
	}
	latest, known, isSure := q.Latest(subject)
	if waiting := d.settling.answers[subject]; !known || waiting != nil && waiting.queue != nil {
		return
	}
	label, body, _ := latest.CutLabel()
	if label.Replaces, label.Proof = held.Publisher(), ""; latest.Early { // a table keeps only the name of such a one
		label.Name = latest.Name(latest.Origin)
		latest.Publisher = packet.Publisher(label.Name)
	}
	t := &ticket{line: settleLine, done: ignoreOutcome, offeredAt: now, isTry: true, isStamped: true, late: true, settles: q}
	t.Record, _ = packet.Record{Publisher: latest.Publisher, Counter: 1, Urgent: latest.Urgent, Time: latest.Time, Body: body}.WithLabel(label) // a subject and a name are short
	if t.Restated, t.Unjudged, t.Unnumbered = true, !isSure, latest.Publisher == held.Publisher(); d.hasRoom(t) {
		d.settling.answers[subject] = t
		d.enqueue(t, d.node.Holds())
	}
}

// judgeAnswer makes a mere try of a true value that another try of its subject has passed in the waiting room. The inquiry then goes on.
func (d *Desk) judgeAnswer(t *ticket, r *packet.Record) {
	if label, _, _ := r.CutLabel(); d.settling.answers[label.Subject] != t {
		r.Restated, r.Unnumbered = false, true
	}
}

// numberedTry hears of each, as that record.
func (d *Desk) numberedTry(t *ticket, r packet.Record) {
	label, _, _ := r.CutLabel()
	if delete(d.settling.answers, label.Subject); r.Restated {
		t.settles.Drop(label.Subject)
	}
}

// removeSurplus queues a removal for each subject that is past its member's share. Its stamp spares any later value.
func (d *Desk) removeSurplus(now time.Duration) {
	if d.byOwner[owner{publisher: shareLine}] != nil {
		return
	}
	for _, e := range d.Subjects.Surplus() {
		t := &ticket{line: shareLine, done: ignoreOutcome, offeredAt: now, isStamped: true}
		t.Record, _ = packet.Record{Counter: 1}.WithLabel(packet.Label{Subject: e.Subject(), Removes: true, Stamp: cmp.Or(e.Stamp(), packet.Stamp{Run: 1})}) // a subject is short
		sum := sha256.Sum256(append(shareLine[:], t.Body...))
		if t.Publisher = packet.Publisher(sum[:]); !d.hasRoom(t) {
			return
		}
		d.enqueue(t, d.node.Holds())
	}
}
