package cotout

import (
	"container/list"
	"time"

	"tidecast"
)

// errandsRoom is the bytes that may wait for the node in each lane, counting errandCost more for each.
const errandsRoom, errandCost = 16 << 20, 256

// errand is a report for the node to send, or an order for it to acknowledge. Its exported fields are saved.
type errand struct {
	// What is how the crew is told of it.
	What      string `json:"what"`
	Emergency bool   `json:"emergency,omitzero"`
	// Fleeting says that it is a position or the repeat of an alarm, which must not outlast the next on its subject.
	Fleeting bool            `json:"fleeting,omitzero"`
	Report   tidecast.Report `json:"report"`
	Order    tidecast.Cursor `json:"order,omitzero"`

	since time.Time
	// isLate says that the crew has been told that it waits.
	isLate  bool
	subject string        // as it was added
	place   *list.Element // nil once it has left its lane
}

func (e *errand) isAcknowledgement() bool { return e.Order != tidecast.Cursor{} }

// errands are what the node has yet to take. Urgent ones go first, and a later one on its subject replaces a routine one.
type errands struct {
	urgent, routine lane
	bySubject       map[string]*errand
	changes         int
}

type lane struct {
	list.List
	bytes int
}

func (q *errands) laneOf(e *errand) *lane {
	if e.Report.Urgent {
		return &q.urgent
	}
	return &q.routine
}

// add reports false if there is no room.
func (q *errands) add(e *errand) bool {
	l := q.laneOf(e)
	if l.bytes > errandsRoom {
		return false
	}
	if e.subject = e.Report.Subject; q.bySubject == nil {
		q.bySubject = map[string]*errand{}
	} else if old := q.bySubject[e.subject]; old != nil {
		q.remove(old)
	}
	if e.subject != "" && !e.Report.Urgent {
		q.bySubject[e.subject] = e
	}
	e.place, l.bytes, q.changes = l.PushBack(e), l.bytes+len(e.Report.Body)+errandCost, q.changes+1
	return true
}

func (q *errands) remove(e *errand) {
	if e.place == nil {
		return
	}
	l := q.laneOf(e)
	if l.Remove(e.place); q.bySubject[e.subject] == e {
		delete(q.bySubject, e.subject)
	}
	e.place, l.bytes, q.changes = nil, l.bytes-len(e.Report.Body)-errandCost, q.changes+1
}

func (q *errands) all(yield func(*errand) bool) {
	for _, l := range []*lane{&q.urgent, &q.routine} {
		for at := l.Front(); at != nil; at = at.Next() {
			if !yield(at.Value.(*errand)) {
				return
			}
		}
	}
}

func (q *errands) first() *errand {
	for e := range q.all {
		return e
	}
	return nil
}
