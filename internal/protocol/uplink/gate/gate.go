// Package gate is where reports enter the stream. The post treats every try alike, whoever brings it and in any term:
// it offers a new report, or an earlier try of a known one. It holds tries only in memory, since their holders keep asking.
//
//	parcel.go  what a holder sends, and is answered
//	gate.go    the post holds a try, and comes back to it until the stream has it
//	turn.go    a try waits for the report before it, its author's ration, and history that may hide it
//	late.go    one that comes after its turn is marked
package gate

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/carrier"
	"tidecast/internal/protocol/uplink/try"
)

const (
	// A line holds twice what a sender may have on its way. Beyond gateBytes in all, it has only room for an urgent report.
	lineTries, lineBytes, gateBytes = 2048, 4 * carrier.MostBytes, 128 << 20
	// abandoned is how long a holder's word stands. Holders ask far more often.
	abandoned = 64 * time.Second
	// reviewGap is the pause before a try that must wait is looked at again.
	reviewGap = 250 * time.Millisecond
	// To look a report up searches the log, so a review goes in turns of at most turnSearches, and leaves turnGap for the links.
	turnSearches, turnGap = 256, 10 * time.Millisecond

	gateIsFull = "the post holds as many reports as it has room for"
)

// Config is what a gate needs from its node.
type Config struct {
	Notary *try.Notary
	Stream Stream
	// Hear has the node's clock, and so the site's, pass a stamp.
	Hear func(now time.Duration, stamp packet.Stamp)
}

// Stream is the node's ledger.
type Stream interface {
	Leads() bool
	Epoch() uint64
	Shuns(member *site.Member) bool
	FindReport(now time.Duration, publisher ledger.PublisherID) ledger.ReportStanding
	StampOf(subject string) packet.Stamp
	SharedPackets(mark packet.Origin) uint64
	HasRead(from uint64) bool
	Mending() bool
	FillsGap() bool
	ReadsFail() bool
	Offer(now time.Duration, offer ledger.Offer)
	TermStart() uint64
	Ends(n uint64) iter.Seq2[ledger.Cursor, packet.Piece]
	UpdateAt(seq uint64) (u ledger.Update, known bool)
	Waiting() (count int, since time.Duration)
}

// Gate is not safe for concurrent use.
type Gate struct {
	config   Config
	epoch    uint64
	authors  map[try.Key]*author
	busy     []*line // that hold tries, or did at the last review
	bytes    int
	searches int // that this turn has left
	due      time.Duration
}

type author struct {
	lines [try.Lanes]line
	// knownFrom is the packet from which the lines know their latest stamps.
	knownFrom uint64
	ration    carrier.Ration
	// freeAt is when its ration last had room for any report, and heldAt when it last held one back.
	freeAt, heldAt time.Duration
}

// line is one of an author's lanes.
type line struct {
	author *author
	tries  []*arrival // by stamp
	byID   map[try.ID]*arrival
	bytes  int
	isBusy bool
	latest packet.Stamp // that is published
	// through has the last reports of the same urgency to have had their turn in this term.
	through *[]Turn
}

// arrival is a try that the post holds. It is the earliest of its report.
type arrival struct {
	*try.Try
	// byAuthor and byOther are what those holders said of it.
	byAuthor, byOther word
	// since is when its patience began. Tries that come together share it, or each gap in a backlog would cost a wait of its own.
	since, retryAt time.Duration
	wasClear       bool // a holder has had nothing to bring before it
	offered        bool // the ledger has it, and has yet to answer
	why            string
}

// word stands until a time.
type word struct {
	Word
	until time.Duration
}

// New returns an empty gate.
func New(config Config) *Gate { return &Gate{config: config, due: control.Never} }

// Arrived takes a parcel. See carrier.Config.
func (g *Gate) Arrived(now time.Duration, holder *try.Author, _ carrier.Hash, parcel []byte) {
	if t, err := g.config.Notary.Open(holder, parcel); err == nil {
		g.take(now, t, holder.Key() == t.Author.Key(), wordIn(parcel))
	}
}

// Take is for a try that has spread to the post.
func (g *Gate) Take(now time.Duration, t *try.Try) { g.take(now, t, false, Word{}) }

func (g *Gate) take(now time.Duration, t *try.Try, byAuthor bool, w Word) {
	if !g.config.Stream.Leads() || g.config.Stream.Shuns(&t.Author.Member) {
		return
	}
	l := &g.authorOf(now, t.Author).lines[t.Lane()]
	a := l.byID[t.ID]
	if a != nil && a.givesWayTo(&t.Head) {
		g.drop(l, a)
	}
	if l.byID[t.ID] == nil {
		g.hold(now, l, t)
	}
	if a = l.byID[t.ID]; a != nil && a.Stamp == t.Stamp {
		a.hear(now, byAuthor, w)
		g.searches = turnSearches
		for _, next := range slices.Clone(l.tries[slices.Index(l.tries, a):]) {
			if next.why == earlierIsAwaited {
				next.retryAt = now
			}
			if !g.advance(now, l, next) {
				break
			}
		}
	}
}

// givesWayTo has the gate hold a report's earliest try, and hear only what is said of that one. Each then waits only for lower
// stamps, so no waits can form a circle.
func (a *arrival) givesWayTo(other *try.Head) bool {
	return other.Stamp.Compare(a.Stamp) < 0 && (!a.offered || a.Subject != "")
}

func (a *arrival) hear(now time.Duration, byAuthor bool, w Word) {
	if byAuthor {
		a.byAuthor = word{w, now + abandoned}
	} else {
		a.byOther = word{w, now + abandoned}
	}
}

func (g *Gate) authorOf(now time.Duration, member *try.Author) *author {
	g.followTerm()
	if g.authors[member.Key()] == nil {
		a := &author{freeAt: now, knownFrom: g.config.Stream.TermStart()}
		urgent, routine := new([]Turn), new([]Turn)
		for lane, through := range []*[]Turn{try.Calls: urgent, try.Pictures: urgent, try.Values: routine, try.Notes: routine} {
			a.lines[lane] = line{author: a, through: through}
		}
		g.authors[member.Key()] = a
	}
	return g.authors[member.Key()]
}

// followTerm forgets all of an earlier term, since every holder starts again in a new one.
func (g *Gate) followTerm() {
	if epoch := g.config.Stream.Epoch(); g.authors == nil || epoch != g.epoch || !g.config.Stream.Leads() {
		*g = Gate{config: g.config, epoch: epoch, authors: map[try.Key]*author{}, due: control.Never}
	}
}

// hold makes room at the cost of later tries, which cannot go without this one.
func (g *Gate) hold(now time.Duration, l *line, t *try.Try) *arrival {
	at := len(l.tries)
	a := &arrival{Try: t, since: now}
	for ; at > 0 && (l.tries[at-1].Stamp.Compare(t.Stamp) > 0 || l.tries[at-1].Stamp == t.Stamp && l.tries[at-1].After == t.ID); at-- {
		a.since = min(a.since, l.tries[at-1].since)
	}
	if l.byID == nil {
		l.byID = map[try.ID]*arrival{}
	}
	l.tries, l.byID[t.ID], l.bytes, g.bytes = slices.Insert(l.tries, at, a), a, l.bytes+t.Size(), g.bytes+t.Size()
	for len(l.tries) > 1 && g.isOverFull(l, 0) {
		g.drop(l, l.tries[len(l.tries)-1])
	}
	if !t.Urgent && g.isOverFull(l, 0) {
		g.drop(l, a)
	}
	if !l.isBusy {
		l.isBusy, g.busy, g.due = true, append(g.busy, l), min(g.due, now+reviewGap)
	}
	return a
}

func (g *Gate) isOverFull(l *line, more int) bool {
	return len(l.tries) > lineTries || l.bytes+more > lineBytes || g.bytes+more > gateBytes && l.bytes+more > try.MaxUrgent
}

func (g *Gate) drop(l *line, a *arrival) {
	if l.byID[a.ID] == a {
		delete(l.byID, a.ID)
		l.tries = slices.DeleteFunc(l.tries, func(b *arrival) bool { return b == a })
		l.bytes, g.bytes = l.bytes-a.Size(), g.bytes-a.Size()
	}
}

// Asked answers a holder about the parcel that begins so, or with nil asks for the rest. See carrier.Config.
func (g *Gate) Asked(now time.Duration, holder *try.Author, _ carrier.Hash, start []byte) []byte {
	member, head, sound := g.config.Notary.Peek(start)
	if !sound {
		return nil
	}
	member = cmp.Or(member, holder)
	byAuthor, w := member.Key() == holder.Key(), wordIn(start)
	var l *line
	var a *arrival
	for _, size := range []int{0, try.MaxUrgent} { // the body's is not known
		if a == nil {
			l = &g.authorOf(now, member).lines[head.LaneOf(size)]
			a = l.byID[head.ID]
		}
	}
	if s := g.standing(now, member, &head); isDone(s, &head) {
		if l.hasHadTurn(w.Behind) {
			l.noteTurn(&head)
		}
		if a != nil && !a.offered && isDone(s, &a.Head) {
			g.drop(l, a)
			l.noteStamp(s.Stamp)
		}
		return Answer{At: s.At, LostSubject: head.Subject != "" && !s.HasSubject, IsBeaten: g.isBeaten(now, member, &head)}.bytes()
	} else if a == nil && s.Busy {
		return Answer{}.bytes()
	}
	switch {
	case a == nil && g.isOverFull(l, packet.MaxUpdate) && (len(l.tries) == 0 || l.tries[len(l.tries)-1].Stamp.Compare(head.Stamp) < 0):
		return Answer{Why: gateIsFull}.bytes()
	case a == nil || a.givesWayTo(&head):
		return nil
	case a.Stamp != head.Stamp:
		return Answer{Why: a.why}.bytes()
	}
	a.hear(now, byAuthor, w)
	for _, later := range l.tries[slices.Index(l.tries, a)+1:] { // only a holder's oldest ask
		if byAuthor && now < later.byAuthor.until {
			later.byAuthor.until = a.byAuthor.until
		} else if !byAuthor && now < later.byOther.until {
			later.byOther.until = a.byOther.until
		}
	}
	return Answer{Why: a.why, AwaitsEarlier: !a.offered && !l.hasHadTurn(w.Behind)}.bytes()
}

// isBeaten also has the clock pass the value's stamp, so that the author can beat it in turn.
func (g *Gate) isBeaten(now time.Duration, member *try.Author, head *try.Head) bool {
	held := g.config.Stream.StampOf(try.SubjectsOf(member.Name) + head.Subject)
	g.config.Hear(now, held)
	return held.Compare(head.Stamp) > 0
}

// Deadline is when Wake is due.
func (g *Gate) Deadline() time.Duration { return g.due }

// Wake looks at the tries that wait. A line that uses up a turn goes to the back.
func (g *Gate) Wake(now time.Duration) {
	g.followTerm()
	lines := g.busy
	g.busy, g.searches = nil, turnSearches
	for ; len(lines) > 0 && g.searches > 0; lines = lines[1:] {
		l := lines[0]
		for _, a := range slices.Clone(l.tries) {
			if !a.offered && now >= max(a.byAuthor.until, a.byOther.until) || g.config.Stream.Shuns(&a.Author.Member) {
				g.drop(l, a)
			}
			g.advance(now, l, a)
		}
		if l.isBusy = len(l.tries) > 0; l.isBusy {
			g.busy = append(g.busy, l)
		}
	}
	switch g.busy = append(lines, g.busy...); {
	case g.searches <= 0:
		g.due = now + turnGap
	case len(g.busy) > 0:
		g.due = now + reviewGap
	default:
		g.due = control.Never
	}
}
