package offers

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/quorum"
	"tidecast/internal/protocol/ledger/repeat"
	"tidecast/internal/protocol/ledger/rescue"
	"tidecast/internal/protocol/ledger/table"
)

const (
	// maxWait is how long an offer may wait for admission, and MaxConfirm for a post that is stuck to confirm it.
	maxWait    = 3 * time.Second
	MaxConfirm = 10 * time.Second
	// SlowRetry is the Retry-After where the cause is not the pace.
	SlowRetry = 250 * time.Millisecond
	// earlyRetry is that where the answer depends on what the post has yet to read or number.
	earlyRetry = 50 * time.Millisecond
	leastRetry = 2 * time.Millisecond

	meshIsFull = "the mesh is carrying all that it can"
)

// Node is what a desk asks of its node. Only NotLeading is asked outside a term.
type Node interface {
	NotLeading() Outcome
	// Obstacle is why the post takes no new updates just now, or empty.
	Obstacle(now time.Duration) string
	// Holds is how many bytes of updates a packet has lately held.
	Holds() int
	TimeOfDay() time.Time
	// Grace is how much later than that the time may be.
	Grace() time.Duration
	// Listed has the members on the post's roster, which changes only with RosterRevision. Unlisted has the numbers of any later ones.
	Listed() []site.Member
	RosterRevision() int
	Unlisted() []site.ID
	site.Standings
	// AuthorOf is the member whose certificate is in a report's proof.
	AuthorOf(proof string) (_ site.Member, isSound bool)
	// UrgentIn lists the urgent updates that end in accepted packet n, if it can read them. No other ends from packet quiet on.
	UrgentIn(n uint64) (_ []Urgent, quiet uint64, isRead bool)
	// ReviewBy has TendCrews called by then.
	ReviewBy(at time.Duration)
	// Mending reports that a node in reach may fill a hole in the log, and HolesAreFinal that no tablet at all can.
	Mending() bool
	HolesAreFinal(now time.Duration) bool
	// AwaitsBranch reports that updates which another post took may yet be recovered.
	AwaitsBranch(now time.Duration) bool
	// WentWithout reports that a promotion has passed over some tablet, which has not answered since.
	WentWithout(now time.Duration) bool
	// KnownBranches reports whether any is being recovered, and counts the packets that are owed though no node in reach claims them.
	KnownBranches() (coming bool, unclaimed uint64)
	// HeardAllSince reports that every tablet has answered from within this term since then, so that all earlier branches are known. Each call until then asks them.
	HeardAllSince(now, since time.Duration) bool
	// Rivals reports whether the site has a spare, and whether it has revoked a member, which may have been a post and will never answer.
	Rivals() (spare, revoked bool)
}

// History is the updates that the stream has already. See repeat.Indexer.
type History interface {
	FindUpdate(now time.Duration, r packet.Record) (uint64, repeat.Standing)
	Find(now time.Duration, r packet.Record, isWanted func(packet.Record) bool) (uint64, repeat.Standing)
	FindCounter(now time.Duration, publisher packet.Publisher, counter uint64) repeat.Standing
	Add(publisher packet.Publisher, counter, block uint64)
	AddBroken(publisher packet.Publisher, counter uint64)
	Events(timeOfDay func() time.Time) *repeat.Events
	FindTries(now time.Duration, r packet.Record) repeat.Tries
	WithDate(now time.Duration, r packet.Record) (_ packet.Record, wasLater bool, _ repeat.Standing)
	Inquire(now time.Duration, held []table.Entry) *repeat.Inquiry
	MayHide(r packet.Record) bool
	HasHole() bool
}

// Desk is where offers wait: for admission, and then for their receipts.
type Desk struct {
	node       Node
	site       [16]byte
	capacity   int
	turnedAway map[packet.Publisher]owed
	inTerm
}

// inTerm is zero while the node is not the post.
type inTerm struct {
	term    *lineage.Term
	history History
	// Subjects is set after Lead.
	Subjects Subjects
	Bulk     Bulk
	waitingRoom
	taken     []*ticket     // numbered and not yet accepted, by number
	skipping  []*ticket     // see laterWaits
	skippedAt time.Duration // when the last of those was numbered
	accepted  quorum.Position
	echoes    echoes
	settling  settling
	roster    roster
	orders    pastOrders

	lastAddress                   lastAddress
	forTable, forTeams, forOrders wait

	retries, firstCopies patience
	// unclaimed is as the node last gave it, and has been so since unclaimedAt.
	unclaimed   uint64
	unclaimedAt time.Duration
}

// ticket is an offer in the post's hands.
type ticket struct {
	packet.Record
	line               packet.Publisher // see Offer
	done               func(time.Duration, Outcome)
	offeredAt, takenAt time.Duration
	heard              packet.Origin // see packet.Label
	seq                uint64
	claimed            rescue.Heard // of a stranded one
	wentOnAt           uint64       // see repeat.Events.WentOnAt
	queue              *queue       // while it waits
	namesake           *ticket      // see names
	claims             []string     // while it waits
	packed             int          // bytes of Body that are in packets already
	firstPacket        uint64       // of those
	awaited            bool         // its publisher does nothing until it is answered
	mayRepeat          bool         // an earlier post may have taken it
	mayLoseLabel       bool
	isOfRoster         bool
	bodyEnds           bool   // as found with its first piece
	resumes            bool   // see Offer
	skips              bool   // the post does not have its publisher's update before
	repeat             bool   // of an update that another offer brought
	remark             string // for its publisher, once it is accepted
	hurried            bool   // a part that a rescue waits for
	isTry              bool   // of a report that has a stamp or a subject
	isStamped          bool
	// An offered try that takes no number is answered with firstSeq, once so many packets are accepted.
	firstSeq, packets uint64
	settles           *repeat.Inquiry // which has found it to be its subject's true value
	late              bool            // a restated report, or one that its publisher had gone past: it is marked as recovered, but takes its turn as a new one
}

func (t *ticket) noteLabel(label packet.Label) {
	t.isOfRoster = isChange(label.Subject)
	t.isStamped = !label.Stamp.IsZero()
	t.isTry = label.Sender != "" && (t.isStamped || label.Subject != "") && !repeat.IsDate(label)
}

// repeats takes another record under t's publisher and counter. A routine one cannot stand for an order, since it has sounded nowhere.
func (t *ticket) repeats(other packet.Record) bool {
	if t.Urgent && !other.Urgent && !t.Recovered && !t.IsAttempt() {
		return false
	}
	return t.SameContent(other) || t.mayLoseLabel && t.SameButForLabel(other) || t.Urgent && isRespelt(t.Record, other)
}

// isRespelt reports that two orders differ only in how they name their addressees.
func isRespelt(r, other packet.Record) bool {
	label, body, _ := r.CutLabel()
	theirs, _, _ := other.CutLabel()
	if label.To == theirs.To || site.MeaningOf(label.To) != site.MeaningOf(theirs.To) {
		return false
	}
	label.To = theirs.To
	r.Body, _ = label.Prefix(body) // one that is too long is not the other
	return r.SameContent(other)
}

// NewDesk is for packets of that capacity. It turns offers away until Lead.
func NewDesk(node Node, site [16]byte, capacity int) *Desk {
	return &Desk{node: node, site: site, capacity: capacity}
}

// Lead opens the desk for a term of the node's own.
func (d *Desk) Lead(term *lineage.Term, history History) {
	d.inTerm = inTerm{term: term, history: history, waitingRoom: newWaitingRoom(d.capacity, assume.Stream), orders: newPastOrders(term.First)}
	d.settling.answers = map[string]*ticket{}
}

// Resign ends the term, and answers the offers that are still open.
func (d *Desk) Resign(now time.Duration) {
	open := slices.Concat(d.taken, d.queued())
	d.inTerm = inTerm{}
	for _, t := range open {
		d.turnAway(now, t, Outcome{Verdict: Unknown, Reason: "the post's term ended before the update was confirmed", RetryAfter: SlowRetry})
	}
}

func (d *Desk) queued() (all []*ticket) {
	for _, q := range d.queues {
		all = append(all, q.tickets...)
	}
	return append(all, slices.Concat(d.Bulk.lines...)...)
}

// SetPace sizes the waiting room, and the Retry-After, for so many packets a second.
func (d *Desk) SetPace(pace float64) { d.pace = pace }

// Wanted reports that there is something to pack. Routine updates go no faster than the table takes them in, since orders need that current.
func (d *Desk) Wanted() bool {
	return (d.waiting > 0 || d.Bulk.Ready() > 0) && (d.HasUrgent() || !d.Subjects.IsFarBehind())
}

// Len counts the offers that wait for admission, but for the parts of files.
func (d *Desk) Len() int { return d.waiting }

// Bytes is about how much of packets they would fill, before compression.
func (d *Desk) Bytes() int { return d.waitingBytes }

// Since is when the first of them came, or control.Never.
func (d *Desk) Since() time.Duration {
	since := control.Never
	for _, q := range d.queues {
		since = min(since, q.tickets[0].offeredAt)
	}
	return since
}

// RescueLoad is the waiting room's part of a rescue.Load.
func (d *Desk) RescueLoad() rescue.Load {
	return rescue.Load{Pace: d.pace, Waiting: d.packetsIn(d.byOwner[owner{rescue: true}]), Room: d.room(), Recovered: d.recovered}
}

// busy refuses an offer until about a third of the room has drained.
func (d *Desk) busy(reason string) Outcome {
	wait := time.Duration(float64(d.room()) / d.pace / 3 * float64(time.Second))
	return Outcome{Verdict: Refused, Reason: reason, RetryAfter: min(max(wait, leastRetry), time.Second)}
}

// Offer reports whether an offer has joined the waiting room.
func (d *Desk) Offer(now time.Duration, offer Offer) bool {
	t := &ticket{done: offer.Done, line: offer.Line, offeredAt: now, takenAt: now, awaited: !offer.Streamed, mayRepeat: !offer.New, resumes: offer.Resumes}
	t.late, t.mayLoseLabel = offer.Label.Rank.IsCopy(), offer.MayLoseLabel || offer.Alike
	t.noteLabel(offer.Label)
	t.heard, offer.Label.Heard = offer.Label.Heard, packet.Origin{}
	if offer.Label.Expires > 0 && d.term != nil {
		offer.Label.Grace = d.node.Grace()
	}
	var err error
	unknown := d.address(now, t, &offer)
	_, isEarly := errors.AsType[retry](unknown)
	t.Record, err = packet.Record{Publisher: offer.Publisher, Counter: offer.Counter, Urgent: offer.Urgent, Bulk: offer.Bulk, Body: offer.Body}.WithLabel(offer.Label)
	switch {
	case err != nil:
		t.done(now, Outcome{Verdict: Refused, Reason: err.Error()})
	case len(offer.Body) > packet.MaxUpdate:
		t.done(now, Outcome{Verdict: Refused, Reason: fmt.Sprintf("the update is %d bytes, and the limit is %d", len(offer.Body), packet.MaxUpdate)})
	case t.Counter == 0:
		t.done(now, Outcome{Verdict: Refused, Reason: "a publisher's counter starts at 1"})
	case d.term == nil:
		outcome := d.node.NotLeading()
		outcome.Untaken = true
		d.turnAway(now, t, outcome)
	case t.isTry && d.joinTries(now, t):
	case !t.isTry && d.joinEarlier(now, t, offer.Alike, offer.Shared), d.refuseOutOfOrder(now, t, offer.Skips):
	case d.node.Obstacle(now) != "":
		d.turnAway(now, t, Outcome{Verdict: Refused, Reason: d.node.Obstacle(now), RetryAfter: SlowRetry})
	case isEarly:
		d.turnAway(now, t, Outcome{Verdict: Refused, Reason: unknown.Error(), RetryAfter: earlyRetry})
	case unknown != nil: // only now, since a retry is answered whatever its names have come to mean
		d.refuseForGood(now, t, Outcome{Reason: unknown.Error()})
	case t.Bulk:
		d.byName.add(t)
		d.Bulk.add(t)
		return true
	case !d.hasRoom(t) || d.couldPass(t):
		d.turnAway(now, t, d.busy(meshIsFull))
	case d.awaitsFirstCopy(now, t, offer.Label):
		t.done(now, branchComing)
	case d.refuseSubject(now, t, offer):
	case offer.Follows != packet.Publisher{} && !d.logDate(now, dateBefore(offer.Label, offer.Follows), t):
		d.turnAway(now, t, Outcome{Verdict: Refused, Reason: "the post is dating the report before it", RetryAfter: settleGap})
	case !d.judgeEcho(now, t):
		d.turnAway(now, t, Outcome{Verdict: Refused, Reason: "the post is finding out whether a stranded branch has brought the same event", RetryAfter: echoRetry})
	default:
		if t.skips {
			d.skipping = append(d.skipping, t)
		}
		t.remark = cmp.Or(t.remark, remarkOn(t.Record))
		d.repaid(now, t)
		d.enqueue(t, d.node.Holds())
		return true
	}
	return false
}

// Pack moves as much of the waiting room as fits into packet n. See press.Source.
func (d *Desk) Pack(now time.Duration, n uint64, add func(r packet.Record, from int, awaited bool) (taken int, used float64, seq uint64)) {
	for t := d.nextPiece(n); t != nil; t = d.nextPiece(n) {
		if t.packed == 0 {
			t.takenAt, t.firstPacket = now, n // with its first piece, or the time that a large update takes to send would be hidden
			t.bodyEnds = bodyEnds(t.Record)
		}
		record := d.judged(t)
		record.End = d.isEnd(now, record, t.bodyEnds)
		taken, used, seq := add(record, t.packed, t.awaited || t.Urgent)
		if t.queue == nil {
			d.tookPart(t, taken, used)
		} else if seq > 0 || taken > 0 {
			d.took(t, taken, used)
		}
		if seq == 0 && (!record.Unnumbered || t.packed < len(t.Body)) { // a date can come before the first number
			return
		}
		if t.seq = seq; t.queue != nil {
			d.unqueue(t)
		}
		if d.echoes.numbered(t, record, n, d.term.Term); t.isTry {
			d.numberedTry(t, record)
			t.packets = n + 1
		}
		if record.Urgent && !record.Echo && !record.Unnumbered {
			d.numberedUrgent(record, n)
		}
		if t.Body = nil; t.isOfRoster {
			label, _, _ := record.CutLabel()
			d.numberedChange(label.Subject)
		}
		if d.history.Add(t.Publisher, t.Counter, n/packet.BlockSize); t.skips {
			d.history.AddBroken(t.Publisher, t.Counter)
			d.skippedAt = now
		}
		d.taken = append(d.taken, t)
	}
}

// judged is t's record with the post's verdict. That counts only with its last piece, since another update of its subject may pass it while it waits.
func (d *Desk) judged(t *ticket) packet.Record {
	record := t.Record
	switch record.Recovered = t.Recovered || t.late; {
	case t.settles != nil:
		d.judgeAnswer(t, &record)
		return record
	case t.Restated:
		record.Unnumbered = !d.echoes.events.Owes(record)
	case record.Recovered && !t.Unnumbered && !t.isTry:
		record.Superseded = d.echoes.events.Supersedes(record, t.claimed, t.wentOnAt)
	}
	if t.isStamped {
		d.judgeByStamp(&record)
	} else if t.isTry && !record.Unnumbered {
		d.judgeByRank(&record)
	}
	return record
}

// Accept answers the offers up to there. An answer may end the term.
func (d *Desk) Accept(now time.Duration, accepted quorum.Position) {
	for d.accepted = accepted; len(d.taken) > 0 && d.taken[0].seq <= accepted.Updates && d.taken[0].packets <= accepted.Packets; {
		t := d.taken[0]
		d.taken[0], d.taken = nil, d.taken[1:]
		d.accept(now, t)
	}
}

func (d *Desk) accept(now time.Duration, t *ticket) {
	seq := cmp.Or(t.firstSeq, t.seq)
	cursor := lineage.Cursor{Site: d.site, Term: d.term.AtUpdate(seq).ID(), Seq: seq}
	t.done(now, Outcome{Verdict: Accepted, Cursor: cursor, Waited: t.takenAt - t.offeredAt, Repeat: t.repeat, Reason: t.remark})
}

// Expire answers the offers that have waited too long, given how long acceptance and packing have stood still.
func (d *Desk) Expire(now, unconfirmed, unpacked time.Duration) {
	// Once begun, an update is finished, and a recovered one has nobody to offer it again.
	stays := func(t *ticket) bool { return t.Recovered || t.packed > 0 }
	var refused, unknown []*ticket
	for _, q := range d.queues {
		if at := slices.IndexFunc(q.tickets, func(t *ticket) bool { return !stays(t) }); at >= 0 && now-q.tickets[at].offeredAt > maxWait {
			refused = append(refused, q.tickets[at:]...) // all together, or a later update could pass an earlier one
		}
	}
	for _, t := range slices.Backward(refused) {
		d.unqueue(t)
	}
	if unconfirmed > MaxConfirm {
		overdue := func(t *ticket) bool { return now-t.takenAt >= maxWait }
		unknown = slices.DeleteFunc(slices.Clone(d.taken), func(t *ticket) bool { return !overdue(t) })
		d.taken = slices.DeleteFunc(d.taken, overdue)
	}
	if max(unconfirmed, unpacked) > MaxConfirm {
		// Those that stay keep their places, but nobody is left waiting on them.
		for _, t := range d.queued() {
			if stays(t) && now-t.offeredAt > maxWait {
				unknown = append(unknown, new(*t))
				t.done = ignoreOutcome
			}
		}
	}
	reason := cmp.Or(d.node.Obstacle(now), meshIsFull)
	if reason != meshIsFull {
		d.refuseParts(now, reason, func(*ticket) bool { return true })
	}
	for _, t := range unknown {
		t.done(now, Outcome{Verdict: Unknown, Reason: reason, RetryAfter: SlowRetry})
	}
	for _, t := range refused {
		d.turnAway(now, t, Outcome{Verdict: Refused, Reason: reason, RetryAfter: SlowRetry})
	}
}

func ignoreOutcome(time.Duration, Outcome) {}

// Check names an invariant that does not hold.
func (d *Desk) Check() error {
	if d.recovered < 0 || d.recovered > d.waiting {
		return errors.New("recovered updates are counted as they wait")
	}
	return nil
}
