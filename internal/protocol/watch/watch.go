// Package watch carries each tablet's report of itself to the post, for people to read. No node
// decides anything from it.
//
// A report goes from neighbour to neighbour, always to one nearer the post, in the spare bytes of
// frames that leave anyway. A relay keeps one report a tablet, and a newer one takes the older one's
// place in the queue. Where the way is narrow, it asks the tablets beyond it to report less often.
package watch

import (
	"cmp"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
)

// journal/tablet-reports.md has the measurements behind these.
const (
	// riderSize holds two reports, and leaves a full data frame room for its other fields.
	riderSize = 51
	// linkShare is the most of a link's bytes that reports take.
	linkShare = 0.016
	// mostBatch is the bytes that three heartbeats carry, before any rider has waited long enough to claim a frame.
	mostBatch = 3400
	// A batch draws an acknowledgement, which on an idle link is one more frame. So batches are idleGap
	// apart there, and busyGap once the post makes busyPace packets a second.
	idleGap, busyGap = time.Second, 100 * time.Millisecond
	busyPace         = 20
	// oldest is the age at which a report is dropped, as one that circles while the post is away must be.
	oldest = 10 * time.Minute
	// buildEvery is how many reports share one that names the build, which would double each.
	buildEvery = 16
	// mostQueued bounds a relay's memory, whatever its neighbours send.
	mostQueued = 1 << 14
	// unsureGap is how soon a tablet tries again, when it cannot tell yet how far behind it is.
	unsureGap = time.Second
)

// A message is its kind, and then a period, the post's number and name, or any number of reports.
const (
	reportsMessage = iota
	periodMessage
	postMessage
)

// Host is the node as its Watch sees it.
type Host interface {
	// Condition is the node's own report, less what the Watch itself keeps. There is none while the node does not
	// know where the post has got to.
	Condition() (report Report, known bool)
	// Thawing reports that the node has just been frozen, so that what it reads may have lain in its socket for long.
	Thawing(now time.Duration) bool
	// InTouchSince is since when the node has heard the post without a break, or as the post has been awake. During a break it is now.
	InTouchSince(now time.Duration) time.Duration
	// Head is how many packets the post has made.
	Head() uint64
	// Post is the holder of the node's term.
	Post() site.ID
	// NewLife draws a number at random.
	NewLife() uint16
	// Remarks lists what the node sees amiss in others at present.
	Remarks() []Remark
	// LogBytes is the size of the node's log.
	LogBytes() int64
	// Uphill is the frames a second of a link whose peer is nearer the post, and otherwise 0.
	Uphill(port control.Port) float64
	// Leads reports whether this node is the post.
	Leads() bool
	// Pace is the packets a second that the post is making.
	Pace() float64
}

// source is one life of one tablet. A relay queues each apart, so that a twin cannot hide the other.
type source struct {
	id   site.ID
	life uint16
}

// Watch is one node's part in carrying reports. It is a control.Party.
type Watch struct {
	id     site.ID
	host   Host
	outbox control.Outbox
	ports  []port

	queued map[source]Report
	order  []source // of queued, first to leave first
	heard  map[site.ID]Contact
	sizes  []logSize
	heads  []head

	life        uint16
	accusations []Remark
	reports     int // that this node has made

	period time.Duration
	passed map[site.ID]time.Duration // when each tablet last reported through this node

	post named
	// followedAt is when the node was last seen not to be the post.
	followedAt time.Duration
	// busy is whether the stream was last seen at busyPace, and slowed whether it has fallen from that since the last review.
	busy, slowed bool

	reviewAt, reportAt, sendAt, sentAt time.Duration
	key                                uint64
	rider                              []byte
}

type port struct {
	joined bool
	// said is whom the peer names as the post, and toldPost whom it was told of.
	peer, said, toldPost named
	sent                 uint64
	credit               float64 // bytes
	// The periods that the peer has asked for, in its message askedIn, and that it was last told.
	asked, told time.Duration
	askedIn     uint64
}

// New returns the watch of node id.
func New(now time.Duration, id site.ID, ports int, host Host, outbox control.Outbox) *Watch {
	// Tablets that start together report apart.
	first := now + leastPeriod*time.Duration(id*40503%65536)/65536
	return &Watch{
		host: host, outbox: outbox, ports: make([]port, ports), reviewAt: first, reportAt: first, sendAt: now, sentAt: now,
		id: id, queued: map[source]Report{}, heard: map[site.ID]Contact{}, life: host.NewLife(),
		period: leastPeriod, passed: map[site.ID]time.Duration{},
	}
}

// Joined implements control.Party.
func (w *Watch) Joined(_ time.Duration, at control.Port, peer site.Member) {
	w.ports[at] = port{joined: true, peer: named{peer.ID, peer.Name}, told: leastPeriod}
}

// Left implements control.Party. Reports that were on the link are lost, and newer ones follow.
func (w *Watch) Left(_ time.Duration, at control.Port) { w.ports[at] = port{} }

// Heard implements control.Party.
func (w *Watch) Heard(now time.Duration, at control.Port, message []byte) {
	in := wire.NewReader(message)
	kind := in.Byte()
	switch kind {
	case periodMessage:
		w.ports[at].heardPeriod(&in)
	case postMessage:
		w.ports[at].heardPost(&in)
		w.spreadPost()
	}
	for kind == reportsMessage && !w.host.Thawing(now) && in.Len() > 0 {
		report, ok := readReport(&in, now)
		if !ok {
			return
		}
		w.take(now, report)
	}
}

func (w *Watch) take(now time.Duration, report Report) {
	if !w.isCurrent(now, report) {
		return
	}
	if w.host.Leads() {
		if report.Flags&CatchingUp != 0 {
			report.Lag = max(report.Lag, w.leastLag(report))
		}
		w.notePace()
		contact := w.heard[report.ID]
		contact.update(now, report)
		w.heard[report.ID] = contact
		return
	}
	if len(w.passed) < mostQueued {
		w.passed[report.ID] = now
	}
	from := source{report.ID, report.Life}
	last, known := w.queued[from]
	if known && report.Made < last.Made || !known && len(w.order) >= mostQueued {
		return
	}
	report.Build = cmp.Or(report.Build, last.Build)
	if w.queued[from] = report; !known {
		w.order = append(w.order, from)
	}
}

// Deadline implements control.Party.
func (w *Watch) Deadline() time.Duration {
	if len(w.order) == 0 {
		return w.reviewAt
	}
	return min(w.reviewAt, w.sendAt)
}

// Wake implements control.Party.
func (w *Watch) Wake(now time.Duration) {
	if now >= w.reviewAt {
		w.review(now)
	}
	if now < w.sendAt || len(w.order) == 0 {
		return
	}
	gap := idleGap
	if w.host.Pace() >= busyPace {
		gap = busyGap
	}
	elapsed := now - w.sentAt
	w.sentAt, w.sendAt = now, now+gap
	for w.host.Leads() && len(w.order) > 0 { // it has just become the post
		w.take(now, w.pop())
	}
	for at := range control.Port(len(w.ports)) {
		p, budget := &w.ports[at], w.budget(at)
		batch := budget * idleGap.Seconds()
		p.credit = min(p.credit+budget*elapsed.Seconds(), batch)
		for p.credit > 0 && len(w.order) > 0 && float64(w.outbox.Waiting(at)*riderSize/2) < batch {
			if w.fillRider(now); len(w.rider) > 1 {
				w.key++
				w.tell(at, w.key, w.rider)
			}
		}
	}
}

func (w *Watch) review(now time.Duration) {
	if w.reviewAt = now + leastPeriod; !w.host.Leads() {
		w.followedAt = now
	}
	w.noteGrowth(now)
	w.noteHead(now)
	w.allowForSlowing(now)
	w.spreadPost()
	remarks := w.remarks()
	if w.reviewPeriod(now); now < w.reportAt {
		return
	}
	own, known := w.host.Condition()
	if !known {
		w.reviewAt = now + unsureGap
		return
	}
	own.Made, own.Period, w.reportAt = now, w.period, now+w.period
	own.Life, own.Remarks = w.life, remarks
	if w.reports++; w.reports%buildEvery != 1 {
		own.Build = ""
	}
	w.take(now, own)
}

// budget is the bytes of reports a second that a port may send.
func (w *Watch) budget(at control.Port) float64 {
	if !w.ports[at].joined {
		return 0
	}
	return min(w.host.Uphill(at)*radio.MaxFrame*linkShare, mostBatch/idleGap.Seconds())
}

func (w *Watch) tell(at control.Port, key uint64, message []byte) {
	w.outbox.Tell(at, key, message, control.Idle)
	size := len(message) + wire.MessageOverhead
	w.ports[at].sent += uint64(size)
	w.ports[at].credit -= float64(size)
}

// fillRider takes the reports that fit in a rider, or one that is longer because it has many links.
func (w *Watch) fillRider(now time.Duration) {
	for w.rider = append(w.rider[:0], reportsMessage); len(w.order) > 0; w.pop() {
		if report := w.queued[w.order[0]]; w.isCurrent(now, report) {
			longer := report.append(w.rider, now)
			if len(longer) > riderSize && len(w.rider) > 1 {
				return
			}
			w.rider = longer
		}
	}
}

// isCurrent is false of a report that has waited out a break on the way to the post. Its tablet may have stopped since, and otherwise makes another.
func (w *Watch) isCurrent(now time.Duration, report Report) bool {
	return now-report.Made < oldest && report.Made+max(report.Period, leastPeriod) >= w.host.InTouchSince(now)
}

func (w *Watch) pop() Report {
	report := w.queued[w.order[0]]
	delete(w.queued, w.order[0])
	w.order = w.order[1:]
	return report
}

// Sent counts the bytes of reports given to the link with a peer since it was joined.
func (w *Watch) Sent(peer site.ID) (bytes uint64) {
	for _, p := range w.ports {
		if p.peer.id == peer {
			bytes += p.sent
		}
	}
	return bytes
}
