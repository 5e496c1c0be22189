package ledger

import (
	"iter"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/backlog"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/fold"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/table"
)

// Watch is the place of a reader of the table of subjects.
type Watch = fold.Watch

// TableNews is what one turn tells such a reader.
type TableNews struct {
	fold.News
	// Cursor is that of update Through, and PagedTo that of update Paged.
	Cursor, PagedTo Cursor
	// Paused says that the next turn has work to do at once.
	Paused bool

	terms []Cursor // where each of the history's began, the newest first
}

// MarkedPackets changes when such a reader may have news, though no update has come.
func (l *Ledger) MarkedPackets() uint64 { return l.mark.packets }

// TableWeight is about the memory that the table takes.
func (l *Ledger) TableWeight() int { return l.keeper.Table.Weight }

// ReadTable does a turn's work for a reader. turnIsOver may be nil.
func (l *Ledger) ReadTable(w *Watch, touch Touch, turnIsOver func() bool) TableNews {
	var made uint64
	if touch.Live && l.term != nil {
		made = max(touch.Old, l.term.First)
	}
	var news TableNews
	if news.News, news.Paused = l.keeper.Serve(w, made, turnIsOver); news.Through > 0 {
		news.Cursor = l.cursorAt(news.Through)
	}
	if news.Paged > 0 {
		news.PagedTo = l.cursorAt(news.Paged)
	}
	for term := range l.term.Line {
		news.terms = append(news.terms, Cursor{Site: l.me.Site, Term: term.Term, Seq: term.Before})
	}
	return news
}

// Updates yields the changes, on any goroutine. For a subject that has gone, it yields a removal with the news's own cursor and time.
func (n TableNews) Updates() iter.Seq[Update] {
	return func(yield func(Update) bool) {
		if n.Changes != nil {
			n.Changes(func(subject string, e table.Entry) bool { return yield(n.update(subject, e)) })
		}
	}
}

func (n TableNews) update(subject string, e table.Entry) Update {
	if e == "" {
		return Update{Cursor: n.Cursor, Time: n.Time, Label: packet.Label{Subject: subject, Removes: true}}
	}
	var at Cursor
	for _, at = range n.terms {
		if at.Seq < e.Number() {
			break
		}
	}
	at.Seq = e.Number()
	return updateAt(at, e.Record().Record)
}

// heardTrail passes on to the pager a search that asks for a sweep.
func (p *post) heardTrail(now time.Duration, raw []byte) {
	if trail, _, ok := message.Decode[message.Trail](raw); ok && trail.Term == backlog.SweepOf(p.term) {
		p.pager.AskForSweep(now)
		p.ReviewBy(now)
	}
}

// foldHost is the ledger as a fold.History. A post fetches all that it lacks anyway, so there it asks only for what would wait behind a long gap.
type foldHost struct{ host }

func (h foldHost) Packet(n uint64) []byte { return h.l.history.glances.Packet(n, nil) }
func (h foldHost) Has(n uint64) bool      { return h.l.history.glances.Has(n) }
func (h foldHost) Bodies() *packet.Reader { return &h.l.reading.Bodies }

func (h foldHost) Fork(term TermID) uint64 {
	return lineage.Share(h.l.terms.Find(term), h.l.term).Packets
}

func (h foldHost) NextHeld(n uint64) (uint64, bool) {
	first, end := h.l.history.glances.Run(n)
	return first, first < end
}

func (h foldHost) absence(n uint64) fetch.Absence {
	absence, _, _ := h.l.history.fetcher.Absent(h.l.term.ID(), n)
	return absence
}

func (h foldHost) isInLongGap(n uint64) bool {
	b := h.l.history.backlog
	return n < b.Floor() && h.absence(n) == 0 && b.Lacking() > packet.PageGap
}

func (h foldHost) Seek(n uint64) (absent bool) {
	if !h.Leads() {
		h.l.history.backlog.StateNeeds(n)
	}
	if !h.Leads() || h.isInLongGap(n) {
		h.l.history.glances.SeekPage(n)
	}
	return h.absence(n) >= fetch.OutOfReach
}

func (h foldHost) Await(n uint64) (lost bool) {
	switch b := h.l.history.backlog; {
	case h.Leads():
		if h.isInLongGap(n) {
			b.AwaitOnward(n)
		}
		return h.absence(n) >= fetch.Lost
	case n >= min(b.Frontier(), h.Marked()):
		b.Live(min(n, h.Marked()))
		return false
	default:
		b.StateNeeds(n)
		return b.AwaitOnward(n)
	}
}

func (h foldHost) GoLive() {
	if !h.Leads() && h.l.frontier()+2*packet.PageSlot < h.Marked() {
		h.l.history.backlog.Live(h.Marked())
	}
}

func (h foldHost) Rates() (intake, stream float64) {
	return h.l.history.backlog.Rates()
}
