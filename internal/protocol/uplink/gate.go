package uplink

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

const (
	// The post holds twice a sender's window for each lane. Beyond gatePieces in all, a lane has only a short report's room.
	lanePieces, gatePieces = 2 * windowPieces, 1 << 17
	// abandoned is how long it holds a report of which it hears no more. A sender asks far more often.
	abandoned = 4 * longestPatience
	// orphanPatience is how long an urgent report waits for one before it that nobody may have any more, or that is in doubt.
	orphanPatience = 30 * time.Second
	// reviewGap is the pause before a report that must wait is tried again.
	reviewGap = 250 * time.Millisecond
	// Each try searches the log, so a review goes in turns of at most turnReports, and leaves turnGap between them for the links.
	turnReports, turnGap = 256, 10 * time.Millisecond

	notAllowed       = "the site was made by an earlier release, and takes no reports until its post runs with --allow-reports"
	earlierIsAwaited = "the post waits for an earlier report of this tablet"
	laterIsPublished = "a later report of its tablet has been published"
	gateIsFull       = "the post holds as many reports as it has room for"
)

// gate is where reports enter the stream. It is all in memory, since their senders still have them.
type gate struct {
	*Config
	lines    map[lane]*line
	order    []*line // the same, oldest first
	reviewed int     // how many of order the present review has been through
	reviews  uint64  // that have ended
	tries    int     // that this turn has left
	pieces   int     // that all arrivals have or will have
	rations  rations
	runs     runs
	passed   map[lane][]passage
	marks    marks
	subjects subjectShares
	due      time.Duration
}

// line is a lane's reports at the post.
type line struct {
	lane
	sender   *site.Member
	arrivals []*arrival
	byID     map[ID]*arrival
	pieces   int
	// The ledger has had doubts about some of them from the first time to the second.
	doubtedSince, doubtedAt time.Duration
	// rationedSince is when its ration last had room for any report.
	rationedSince time.Duration
	// asked is the latest question. Only the oldest reports ask, so it speaks for those behind it too.
	asked   heading
	askedAt time.Duration
}

type arrival struct {
	assembly
	premise
	id              ID
	turn            uint32
	label           packet.Label
	body            []byte
	since           uint64
	usedKey         bool
	kept, onlyGiven bool // by its last piece
	trace           trace
	unsaved         bool // by all of its pieces
	offered         bool // the ledger has it, and has yet to answer
	doubted         bool // by its last answer
	why             string
	review          uint64 // the last that came to it

	heardAt, wholeAt, orphanedAt, retryAt, senderUntil time.Duration
}

// take returns how the piece's report then stands. That is zero for one whose sender will start again anyway, when it hears of this term.
func (g *gate) take(now time.Duration, p *piece) answer {
	says := func(s standing, detail []byte) answer { return answer{verdict{Name: p.name(), Standing: s}, detail} }
	if p.Purpose == forHorizon {
		var age time.Duration
		decode(p.data, &age)
		return says(dated, encode(g.marks.date(now, age)))
	}
	if p.Purpose == forNovelty {
		return g.judgeNovelty(now, p)
	}
	current := p.Epoch == g.Stream.Epoch()
	kept := p.Purpose == ofKept
	if !p.Urgent && !kept || p.Purpose == ofUnsaved {
		if !current {
			return answer{}
		}
		if change := g.runs.in(p.Epoch).meet(p); change != nil {
			return says(renumbered, encode(change))
		}
	}
	l := g.lineOf(now, p)
	if p.Asks && !kept {
		l.asked, l.askedAt = p.heading, now
	}
	a := l.byID[p.ID]
	if a == nil && p.Count > 1 || p.Asks && (a == nil || !a.offered) { // otherwise the offer finds that out
		if cursor, found := g.locate(now, l, p.ID); found {
			if g.holds(l, p.premise) && g.hasPassed(l, p.premise) && !g.isRecovered(cursor) {
				g.notePassed(l, p.ID, p.Run)
			}
			if a != nil {
				g.drop(l, a)
			}
			return g.publishedAt(p.name(), cursor)
		}
	}
	if kept && a != nil && now < a.senderUntil {
		return says(held, []byte(a.why))
	} else if kept && g.awaitsEarlier(now, l, p.premise) {
		return says(doubted, []byte(earlierIsAwaited))
	}
	if a == nil {
		if !g.Allowed {
			return says(barred, []byte(notAllowed))
		}
		if need := l.pieces + int(p.Count); need > lanePieces || g.pieces > gatePieces && need > mostUrgentPieces {
			return says(barred, []byte(gateIsFull))
		}
		a = &arrival{assembly: newAssembly(p.Count), id: p.ID, turn: p.Turn, premise: p.premise, since: math.MaxUint64, unsaved: true}
		l.arrivals, l.byID[p.ID] = append(l.arrivals, a), a
		l.pieces, g.pieces = l.pieces+len(a.pieces), g.pieces+len(a.pieces)
	}
	if a.heardAt, a.unsaved = now, a.unsaved && p.Purpose == ofUnsaved; a.lacking > 0 || kept {
		a.since, a.usedKey = min(a.since, g.since(now, p)), a.usedKey || p.Since&usedKey != 0
	}
	if kept && (!a.kept || a.After != p.After) || !kept && a.kept {
		a.trace, a.doubted = trace{}, false
	}
	if current || kept || !g.holds(l, a.premise) {
		a.premise = p.premise
	}
	if a.kept, a.onlyGiven = kept, !kept && p.Since&onlyGiven != 0; !kept {
		a.senderUntil = now + senderPatience
	}
	if a.add(p) {
		a.wholeAt, a.orphanedAt, g.tries = now, now, turnReports
		g.subjects.open(p.sender, g.Stream)
		a.label, a.body = g.subjects.read(p.sender, a.pieces)
		g.advance(now, l, a)
	}
	if a.lacking > 0 && p.Asks {
		return says(incomplete, a.lacks())
	}
	if a.doubted {
		return says(doubted, []byte(a.why))
	}
	return says(held, []byte(a.why))
}

func (g *gate) publishedAt(report name, at ledger.Cursor) answer {
	return answer{verdict{report, published, at}, detailOf(g.Stream.UpdateAt(at.Seq))}
}

func (g *gate) lineOf(now time.Duration, p *piece) *line {
	of := p.name().Lane
	if l := g.lines[of]; l != nil && l.sender.SignKey.Equal(p.sender.SignKey) { // two members can have been given one number
		return l
	}
	if g.lines == nil {
		g.lines = map[lane]*line{}
	}
	at := slices.IndexFunc(g.order, func(l *line) bool { return l.lane == of && l.sender.SignKey.Equal(p.sender.SignKey) })
	if at < 0 {
		at, g.order = len(g.order), append(g.order, &line{lane: of, sender: p.sender, byID: map[ID]*arrival{}, rationedSince: now})
	}
	g.lines[of], g.due = g.order[at], min(g.due, now+reviewGap)
	return g.order[at]
}

func (l *line) publisher(id ID) ledger.PublisherID {
	return publisherOf(l.sender.SignKey, name{l.lane, id})
}

// locate finds an accepted report.
func (g *gate) locate(now time.Duration, l *line, id ID) (ledger.Cursor, bool) {
	return g.Stream.Locate(now, l.publisher(id))
}

// advance offers a report if its turn has come, and then those that waited for it. A review comes to any that it has no tries for.
func (g *gate) advance(now time.Duration, l *line, a *arrival) {
	for a.lacking == 0 && !a.offered && a.retryAt <= now && !g.isStale(l, a) && g.isNext(now, l, a) {
		g.offer(now, l, a)
		next := slices.IndexFunc(l.arrivals, func(b *arrival) bool { return b.After == a.id })
		if next < 0 || g.tries == 0 {
			return
		}
		a, g.tries = l.arrivals[next], g.tries-1
	}
}

func (g *gate) offer(now time.Duration, l *line, a *arrival) {
	offer := ledger.Offer{
		Publisher: l.publisher(a.id), Counter: 1, Line: l.publisher(0), Alike: true,
		Body: a.body, Label: a.label, Urgent: l.Urgent && !a.label.Rank.IsStatement(), Streamed: !l.Urgent,
		Done: func(now time.Duration, outcome ledger.Outcome) { g.settle(now, l, a, outcome) },
	}
	mayRepeat, waits := g.judgeRepeat(now, l, a)
	offer.Label.MayRepeat, offer.New = mayRepeat, !waits
	if a.offered, a.why = true, ""; l.Urgent {
		g.runs.in(g.Stream.Epoch()).noteUrgent(string(l.sender.SignKey), a.Run)
	}
	for _, other := range l.arrivals {
		other.trace.head = 0
	}
	price := g.price(now, l, a)
	if g.Stream.Offer(now, offer); l.Urgent && a.offered {
		g.rations.spend(now, l.Sender, price)
	}
}

func (g *gate) settle(now time.Duration, l *line, a *arrival, outcome ledger.Outcome) {
	a.offered, a.why, a.retryAt = false, outcome.Reason, now+max(outcome.RetryAfter, reviewGap)
	if outcome.Verdict == ledger.Accepted {
		g.notePassed(l, a.id, a.Run)
		g.drop(l, a)
		return
	}
	if a.doubted = !outcome.Busy(); a.doubted {
		if l.doubtedAt == 0 || now-l.doubtedAt > longestPatience {
			l.doubtedSince = now
		}
		l.doubtedAt = now
	}
	if outcome.RetryAfter == 0 {
		a.label.Subject = "" // the state has no room for it, which must not silence a crew; its sender sees that
	}
}

func (g *gate) drop(l *line, a *arrival) {
	if l.byID[a.id] == a {
		delete(l.byID, a.id)
		l.arrivals = slices.DeleteFunc(l.arrivals, func(b *arrival) bool { return b == a })
		l.pieces, g.pieces = l.pieces-len(a.pieces), g.pieces-len(a.pieces)
	}
}

func (g *gate) review(now time.Duration) {
	if now < g.due {
		return
	}
	from, to := g.reviewed, g.reviewed
	for g.tries = turnReports; to < len(g.order) && g.reviewLine(now, g.order[to]); {
		to++
	}
	kept := slices.DeleteFunc(g.order[from:to], func(l *line) bool {
		if len(l.arrivals) == 0 {
			delete(g.lines, l.lane)
		}
		return len(l.arrivals) == 0
	})
	g.reviewed = from + len(kept)
	switch g.order = slices.Delete(g.order, g.reviewed, to); {
	case g.reviewed < len(g.order):
		g.due = now + turnGap
	case len(g.order) > 0:
		g.due, g.reviewed, g.reviews = now+reviewGap, 0, g.reviews+1
	default:
		g.due = control.Never
	}
}

// reviewLine goes on from where the last turn stopped, and reports whether it came to the end.
func (g *gate) reviewLine(now time.Duration, l *line) bool {
	closed := !g.Stream.Leads() || g.Stream.Shuns(l.sender)
	for _, a := range slices.Clone(l.arrivals) {
		if a.offered || a.review > g.reviews || l.byID[a.id] != a {
			continue
		}
		if g.tries == 0 {
			return false
		}
		a.review, g.tries = g.reviews+1, g.tries-1
		if a.Run == l.asked.Run && a.turn > l.asked.Turn {
			a.heardAt = max(a.heardAt, l.askedAt)
		}
		switch {
		case closed || now-a.heardAt > abandoned || g.isStale(l, a):
			g.drop(l, a)
		case a.retryAt > 0 && g.has(now, l, a.id):
			g.notePassed(l, a.id, a.Run)
			g.drop(l, a)
		default:
			g.advance(now, l, a)
		}
	}
	return true
}

func (g *gate) has(now time.Duration, l *line, id ID) bool {
	_, found := g.locate(now, l, id)
	return found
}

// isRecovered is true of a report that a rescue has brought. That is about to bring those behind it, in their branch's order.
func (g *gate) isRecovered(at ledger.Cursor) bool {
	u, _ := g.Stream.UpdateAt(at.Seq)
	return u.Recovered
}
