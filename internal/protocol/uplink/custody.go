package uplink

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
)

// custody has the reports for which this node answers: its own, and those that its neighbours have given it.
type custody struct {
	*Config
	notary *notary

	queues      []*queue
	files       uint64 // the highest number that one has had
	wardNews    uint64 // goes up when there may be something new to share or to keep
	damaged     []string
	lost        []string // receipts
	fates       fates
	due         time.Duration
	run         uint32 // see premise
	known       bool   // a post has taken that for the latest
	recall      recall
	archive     archive
	subjects    ownSubjects
	ranks       ranks
	restater    restater
	generations generations
	horizon     horizon
	reminders   []packet.Label // that wait until the disk has been read
	// The disk has so many jobs of unmark, for which reports wait until unmarkedBy.
	unmarking  int
	unmarkedBy time.Duration
	loading
	lookout
}

// queue is a lane's reports, in order. Those that have left come first.
type queue struct {
	lane
	reports []*kept
	bytes   int
	// quietUntil keeps reports that are only waiting their turn from asking.
	quietUntil time.Duration
}

// kept is a report in custody.
type kept struct {
	Entry
	lane      lane
	publisher ledger.PublisherID
	since     uint64      // see heading
	number    uint64      // of its file, which is its place in its lane
	clock     packet.Tick // see cover
	file      string
	receipt   string
	data      []byte   // of the node's own
	pieces    []*piece // of a neighbour's
	count     int      // of pieces

	saved  bool // or a neighbour's, which does not wait for that
	loose  bool // it is urgent, and leaves though the disk has not saved it
	unread bool // only its receipt has been read
	left   bool // some of it may be on its way
	marked bool // the disk says that none is
	doomed bool // a report that replaces it is being saved
	// outdated waits to hear whether a later report on its subject is new.
	outdated bool
	novelty  novelty
	queuedAt time.Duration // or loaded
	carried  bool          // it was outdated, and has settled to make way for a later one
	given    bool          // it is routine, and a keeper may have it
	// isRetry says that it is accepted, but perhaps as an earlier try.
	isRetry bool
	// unranked waits for the horizon. If that has changed its rank, the file has yet to follow.
	unranked, reranked bool
	// passes says that it is short, and does not wait for the long ones before it.
	passes bool
	// shared has the links on which it has gone to a keeper, or if routine has been saved by one, and copied says that one has saved it.
	shared [control.MaxPorts]bool
	copied bool
	flight
	// callers have yet to hear whether it is queued. An urgent one's wait for the disk only until answerAt.
	callers   []func(Entry, error)
	answerAt  time.Duration
	saveAgain func() // set while its last save has failed
	saveAt    time.Duration
}

func (r *kept) cover() cover {
	return cover{spoolFormat, r.ID, r.since, r.Urgent, r.pieces != nil, r.clock}
}

func (r *kept) isKeptRoutine() bool { return r.pieces != nil && !r.Urgent }

func (r *kept) replaceable() bool { return r.Subject != "" && !r.Urgent && !r.left }

func (c *custody) own(id ID, since uint64, urgent bool, data []byte) *kept {
	label, body, _ := packet.CutPrefix(data)                              // this node wrote it,
	subject, _ := placeSubject(c.Identity.Name, label.Subject, len(body)) // and checked it first
	if label.Rank.IsCopy() {
		subject = "" // a copy must not replace a newer report here
	}
	return &kept{
		Entry: Entry{ID: id, Fate: Queued, Subject: subject, Urgent: urgent, Bytes: len(body), Sent: label.Sent},
		lane:  lane{c.Identity.ID, urgent}, since: since, data: data, count: c.notary.piecesFor(data),
	}
}

func ward(pieces []*piece) *kept {
	return &kept{Entry: Entry{ID: pieces[0].ID, Fate: Queued, Urgent: pieces[0].Urgent}, lane: pieces[0].name().Lane, pieces: pieces, count: len(pieces), saved: true}
}

func (c *custody) findQueue(of lane) int {
	return slices.IndexFunc(c.queues, func(q *queue) bool { return q.lane == of })
}

func (c *custody) queueOf(of lane) *queue {
	if c.findQueue(of) < 0 {
		c.queues = append(c.queues, &queue{lane: of})
	}
	return c.queues[c.findQueue(of)]
}

func (c *custody) reportsOf(of lane) []*kept {
	if at := c.findQueue(of); at >= 0 {
		return c.queues[at].reports
	}
	return nil
}

func (c *custody) find(n name) *kept {
	for _, r := range c.reportsOf(n.Lane) {
		if r.ID == n.ID {
			return r
		}
	}
	return nil
}

// add goes by the order of sending.
func (c *custody) add(r *kept) {
	q := c.queueOf(r.lane)
	at := len(q.reports)
	for at > 0 && q.reports[at-1].follows(r) {
		at--
	}
	if q.reports, q.bytes = slices.Insert(q.reports, at, r), q.bytes+r.Bytes; r.Urgent || r.pieces != nil {
		c.wardNews++
	}
}

func (r *kept) follows(other *kept) bool {
	if r.pieces != nil && other.pieces != nil && r.pieces[0].Run == other.pieces[0].Run {
		return r.pieces[0].Turn > other.pieces[0].Turn
	}
	return other.number > 0 && r.number > other.number
}

func (c *custody) remove(r *kept) {
	q := c.queueOf(r.lane)
	q.reports, q.bytes = slices.DeleteFunc(q.reports, func(other *kept) bool { return other == r }), q.bytes-r.Bytes
	if delete(c.awaited, r.publisher); len(q.reports) == 0 {
		c.queues = slices.DeleteFunc(c.queues, func(other *queue) bool { return other == q })
	}
}

func (c *custody) accept(now time.Duration, r *kept, at ledger.Cursor, subjectless bool) {
	warning := ""
	if r.Subject != "" {
		c.horizon.anchor = cmp.Or(c.horizon.anchor, at)
		if c.subjects.noteEnd(r.Entry, at, subjectless); subjectless {
			warning = lostSubject
		}
	}
	c.end(r, Accepted, at, warning)
	if r.saveAgain != nil {
		r.saveAgain, r.file, r.receipt = nil, "", ""
	}
	if r.isKeptRoutine() {
		c.dropFile(r) // the room for accepted reports is for the node's own, and for calls for help
		c.retryFollowers(r)
	} else {
		c.keepAccepted(r)
	}
	c.due = now
	r.answer(nil)
}

// dropRevoked lets go of the reports of neighbours that are revoked.
func (c *custody) dropRevoked() {
	for _, q := range slices.Clone(c.queues) {
		for len(q.reports) > 0 && q.reports[0].pieces != nil && c.Stream.Shuns(q.reports[0].pieces[0].sender) {
			c.erase(q.reports[0].file)
			c.remove(q.reports[0])
		}
	}
}

// erase may fail: the post will say again that it has the report.
func (c *custody) erase(file string) {
	if file != "" {
		c.Disk.Run(func() error { return c.FS.Remove(file) }, func(time.Duration, error) {})
	}
}
