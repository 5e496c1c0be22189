package uplink

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
)

// rereadGap is the pause before a disk that failed is read again. After mostRereads, a file that still fails counts as damaged.
const rereadGap, mostRereads = time.Second, 30

// custody has the reports for which this node answers: its own, and its neighbours' urgent ones.
type custody struct {
	*Config
	notary *notary
	share  func(*kept) // gives an urgent report to the neighbours

	queues      []*queue
	files       uint64 // the highest number that one has had
	unread      error  // why the disk's reports are not among those yet
	rereads     int
	damaged     []string
	lost        []string // receipts
	ended       []Entry
	endings     uint64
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

	saved  bool
	left   bool // some of it may be on its way
	marked bool // the disk says that none is
	doomed bool // a report that replaces it is being saved
	// unranked waits for the horizon. If that has changed its rank, the file has yet to follow.
	unranked, reranked bool
	flight
	retries []func(Entry, error) // that came while it was being saved
}

func (r *kept) cover() cover {
	return cover{spoolFormat, r.ID, r.since, r.Urgent, r.pieces != nil, r.clock}
}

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
	return &kept{Entry: Entry{ID: pieces[0].ID, Fate: Queued, Urgent: true}, lane: pieces[0].name().Lane, pieces: pieces, count: len(pieces)}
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

func (c *custody) add(r *kept) {
	q := c.queueOf(r.lane)
	q.reports, q.bytes = append(q.reports, r), q.bytes+r.Bytes
}

func (c *custody) remove(r *kept) {
	q := c.queueOf(r.lane)
	q.reports, q.bytes = slices.DeleteFunc(q.reports, func(other *kept) bool { return other == r }), q.bytes-r.Bytes
	if delete(c.awaited, r.publisher); len(q.reports) == 0 {
		c.queues = slices.DeleteFunc(c.queues, func(other *queue) bool { return other == q })
	}
}

// load takes all of the disk's reports or none, so that they keep their order. Even a marked one may repeat, if the disk is an old copy.
func (c *custody) load(now time.Duration) {
	found, older, err := c.readAll()
	if c.unread = err; err != nil {
		c.rereads, c.due = c.rereads+1, now+rereadGap
		return
	}
	c.recall.epoch = 0
	for _, f := range slices.Backward(older) {
		c.putAway(f)
	}
	for _, r := range slices.Backward(found) {
		r.marked = strings.HasSuffix(r.file, unsentMark)
		r.left, r.mayRepeat, c.due = !r.marked, true, now
		r.saved = true
		c.ranks.raise(r.clock)
		label, _, _ := packet.CutPrefix(r.data) // a neighbour's has none
		if c.ranks.see(label.Rank); r.pieces != nil {
			label = r.pieces[0].label()
		}
		c.generations.note(label.Rank)
		if at, accepted := c.placeOf(r.file); accepted {
			r.Fate, r.Cursor = Accepted, at
			c.remember(r)
		} else {
			c.add(r)
		}
	}
	c.ranks.begin(c.Random)
	if c.saveRuns(); slices.ContainsFunc(c.ranks.runs, knownRun.hasReported) {
		c.watchSubjectsFrom(max(c.storedPackets(), lookBack) - lookBack)
	}
}

// readAll lists the newest first. Accepted reports that recall has no room for, or that cannot be read just now, are left for the archive.
func (c *custody) readAll() (found []*kept, older []filed, _ error) {
	names, err := c.FS.List()
	if err == nil {
		err = c.readRuns(names)
	}
	if err != nil {
		return nil, nil, err
	}
	room := recallPieces
	c.damaged = nil
	for _, file := range slices.Backward(names) {
		var number uint64
		if _, err := fmt.Sscanf(file, fileName, &number); err != nil {
			continue
		}
		c.files = max(c.files, number)
		at, accepted := c.placeOf(file)
		r, err := (*kept)(nil), errUnread
		if !accepted || room > 0 && !strings.HasSuffix(file, goneMark) {
			r, err = c.read(file)
		}
		switch {
		case accepted && err != nil:
			older = append(older, filed{file, "", number, at, sizeOf(c.FS, file)})
		case errors.Is(err, errDamaged) || err != nil && c.rereads >= mostRereads:
			c.damaged = append(c.damaged, file)
		case err != nil:
			return nil, nil, err
		case r == nil:
			c.erase(file)
		default:
			if r.number, r.file, found = number, file, append(found, r); accepted {
				room -= r.count
			}
		}
	}
	c.matchReceipts(names, found, older)
	return found, older, nil
}

func (c *custody) read(file string) (*kept, error) {
	cover, content, err := readFile(c.FS, file)
	if err != nil {
		return nil, err
	}
	r := c.restore(cover, content)
	if r != nil {
		r.clock = cover.Clock
	}
	return r, nil
}

// restore returns nil for the report of a neighbour that is revoked.
func (c *custody) restore(cover cover, content []byte) *kept {
	if !cover.Ward {
		return c.own(cover.ID, cover.Since, cover.Urgent, content)
	}
	if pieces := c.notary.splitPieces(content); pieces != nil {
		return ward(pieces)
	}
	return nil
}

// save adds a report, in place of old unless that is nil. The old file goes before the new report can leave,
// or a power cut could bring it back behind its successor.
func (c *custody) save(r, old *kept, done func(error)) {
	c.files++
	r.clock = c.ranks.last
	if r.number, r.file = c.files, fmt.Sprintf(fileName, c.files); r.marked {
		r.file += unsentMark
	}
	if c.add(r); old != nil {
		old.doomed = true
	}
	r.nameReceipt()
	replaced, cover, content := false, r.cover(), append(joinPieces(r.pieces), r.data...)
	disk := c.Disk
	if r.Urgent && r.pieces == nil {
		disk = cmp.Or(c.UrgentDisk, disk)
	}
	disk.Run(func() error {
		err := writeFile(c.FS, r.file, r.receipt, cover, content)
		replaced = err == nil && old != nil && removeReceipt(c.FS, old.receipt) == nil && removeFile(c.FS, old.file) == nil
		return err
	}, func(now time.Duration, err error) {
		if c.due = now; old != nil {
			old.doomed = false
		}
		if err != nil {
			c.remove(r)
			done(fmt.Errorf("%w: %w", ErrUnsaved, err))
			return
		}
		if r.saved = true; replaced && old.saved {
			c.end(old, Replaced, ledger.Cursor{}, "")
		}
		if r.pieces == nil {
			c.forgetLoss(r.ID)
		}
		if r.Urgent && r.pieces == nil {
			c.share(r)
		}
		done(nil)
	})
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
	c.keepAccepted(r)
	c.due = now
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
	c.Disk.Run(func() error { return c.FS.Remove(file) }, func(time.Duration, error) {})
}

func (c *custody) end(r *kept, fate Fate, at ledger.Cursor, warning string) {
	if c.remove(r); r.pieces == nil {
		r.Fate, r.Cursor, r.Why, r.Warning = fate, at, "", warning
		c.ended, c.endings = append(c.ended[max(len(c.ended)+1-mostRemembered, 0):], r.Entry), c.endings+1
	}
}
