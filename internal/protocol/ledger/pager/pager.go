// Package pager is what a post does about subjects: it writes its table into the log as pages, makes a packet when a subject
// expires on an idle site, and keeps the table within its limit. It does nothing while no subject has a value.
//
//	pager.go  decides which packets are pages
//	sweep.go  decides when the whole table is worth writing at once
//	room.go   refuses what the table has no room for
//	ahead.go  knows what a subject holds beyond the mark
//	shares.go finds the subjects that are past a member's share
package pager

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fold"
	"tidecast/internal/protocol/ledger/table"
)

const (
	// A page gives way to an update that has waited for patience, once it has had leastPackets or leastTime.
	patience, leastTime, leastPackets = 750 * time.Millisecond, 400 * time.Millisecond, packet.BlockSize / 2
	// urgentTime is all that it gets before it gives way to an urgent one.
	urgentTime = 50 * time.Millisecond
	// mostPackets leaves the end of each block to updates, even where pages follow each other.
	mostPackets = packet.BlockSize - 2
	// reviewGap is how often a pager with a table looks at it, and the least time between packets that only tell the time.
	reviewGap = time.Second
	// markGap is that for a table which offers wait for, and which waits for the mark.
	markGap = 20 * time.Millisecond
	// A table that is still partial is swept only once nothing has been mended for mendQuiet. A sweep for each piece would crowd out the rest of the hole.
	mendQuiet = 10 * time.Second
	// A feed counts as flat out for flatOutLife after it was last held back. The debt is then kept to flatOutDebt sweeps.
	flatOutLife, flatOutDebt = 10 * time.Second, 3
)

// Queue is the updates that wait for packets.
type Queue interface {
	// Since is when the first of them came, or control.Never.
	Since() time.Duration
	HasUrgent() bool
}

// Config is what a pager needs for one term.
type Config struct {
	Keeper *fold.Keeper
	Queue  Queue
	// First is the term's first packet.
	First         uint64
	NoCompression bool
	WallClock     func() time.Time
}

// Pager is a press.Pages and an offers.Subjects.
type Pager struct {
	Config
	head uint64 // the packets that are numbered
	// unfolded is one more than the last packet that may have changed the table.
	unfolded  uint64
	published uint64        // one more than the last in which any update ends
	madeAt    time.Duration // of the last packet
	tickDue   bool
	mends     int // the keeper's, when a sweep was last called for
	// seenMends is its count since mendedAt.
	seenMends int
	mendedAt  time.Duration

	page  *page  // or nil
	after string // where the next one starts
	// thwarted says that the last one gave way before it had an entry.
	thwarted bool
	sweep    sweep
	room     room
	ahead    ahead
	shares   map[string]shareDue // by the prefix of a member's subjects
	// loaded says that the table has been exact in this term. blind is the growth that was let in before that.
	loaded bool
	blind  int
	// isBusy says that the table's last turn left work that is ready. isHindered says that it waits for a hole, or is being made again since one was mended.
	isBusy, isHindered, wasMended bool
	flatOutUntil                  time.Duration
	// repaidAt is the count of updates before which such a feed brings no extra page. Its updates are not compressed and pages are,
	// so by packets alone most of the post's time would go on pages.
	repaidAt uint64
	// began is zero until it has been looked for. See MayHaveForgotten.
	began time.Time
}

// page is one that is being written.
type page struct {
	*packet.PageWriter
	began time.Duration
	// whole is the subject of its last whole entry, and open that of the next.
	whole, open     string
	ranOut          bool // of subjects
	packets, weight int
	behind          uint64 // the packets up to the last update that it takes no account of
}

// New returns the pager of a term that has just opened.
func New(config Config) *Pager {
	return &Pager{
		Config: config, head: config.First, unfolded: config.First,
		ahead: ahead{from: config.First, bySubject: map[string][]numbered{}, urgent: map[string]int{}}, shares: map[string]shareDue{},
	}
}

// isEmpty reports that no subject has a value, after all the packets that are numbered, and that no page says otherwise.
func (p *Pager) isEmpty() bool {
	k := p.Keeper
	return k.At >= p.unfolded && k.Table.Len() == 0 && !k.Partial() && (k.Exact() || p.unfolded == 0) &&
		p.mends == k.Mends && !p.sweep.next.isBefore(p.sweep.mended)
}

// Review brings the table up to the mark, and returns when it is next due.
func (p *Pager) Review(now time.Duration) (due time.Duration) {
	k := p.Keeper
	if p.tickDue = false; p.isEmpty() && p.head > p.First {
		p.sweep = sweep{hasInherited: true}
		return control.Never
	}
	if p.IsFarBehind() {
		p.flatOutUntil = now + flatOutLife
	}
	mends := k.Mends
	p.isBusy = k.Advance(nil)
	p.ahead.forgetBefore(k.At)
	p.wasMended = !p.isCurrent() && (p.wasMended || k.Mends != mends)
	if p.isHindered = p.wasMended || !p.isBusy && !k.IsAtMark(); p.isBusy {
		return now + time.Millisecond
	}
	if p.seenMends != k.Mends {
		p.seenMends, p.mendedAt = k.Mends, now
	}
	if k.Exact() && p.mends != k.Mends && (!k.Partial() || now >= p.mendedAt+mendQuiet) { // tablets that had the earlier pages keep to them until the end of a whole sweep of others
		p.mends, p.sweep.mended = k.Mends, position{lap: p.sweep.next.lap + 2}
	}
	if p.isEmpty() {
		return control.Never
	}
	if !p.sweep.hasInherited && p.isCurrent() && p.First > 0 {
		p.sweep.inherit(k.Table.Weight, k.Debt)
	}
	due = min(now+reviewGap, p.sweep.review(now, k.Table.Weight, p.head, p.behind(), k.Exact()))
	if p.IsLoading() {
		due = min(due, now+markGap)
	}
	if expiry, any := k.Table.NextDue(); any {
		at := max(now+min(expiry.Sub(p.WallClock()), reviewGap), p.madeAt+reviewGap)
		if p.tickDue = at <= now && k.At == p.head; at > now {
			due = min(due, at)
		}
	}
	return due
}

// AskForSweep says that a tablet would need long for the debt.
func (p *Pager) AskForSweep(now time.Duration) { p.sweep.askedUntil = now + askLife }

// Wanted reports that packets should be made even if no update waits.
func (p *Pager) Wanted() bool { return p.page != nil || p.tickDue || p.sweep.hurrying && !p.isEmpty() }

// Ended hears of each update that ends in packet n.
func (p *Pager) Ended(n uint64, r packet.Record) {
	p.published = n + 1
	label, _, _ := r.CutLabel()
	if label.Subject == "" {
		return
	}
	p.unfolded = n + 1
	if p.ahead.add(label.Subject, numbered{r, n}); label.IsTry() {
		p.noteReport(label.Subject, n)
	}
}

// Packet is asked before each packet is begun. It returns that packet if it is a page's, and otherwise nil.
func (p *Pager) Packet(now time.Duration, packer *packet.Packer, n, before uint64, pace float64) []byte {
	p.head, p.madeAt, p.tickDue = n+1, now, false
	p.sweep.count(packer.Used()/packet.Capacity, pace)
	if p.page != nil && p.givesWay(now) {
		p.endPage(now)
	}
	if n%packet.BlockSize == 0 && !p.isEmpty() && (n%packet.PageGap == 0 || p.wantsExtraPage(now, n, before)) {
		p.startPage(now, packer, n)
	}
	if p.sweep.paging = p.page != nil; p.page == nil {
		return nil
	}
	raw := p.page.Packet(n, before, !p.NoCompression)
	p.repaidAt = before + flatOutDebt*uint64(p.page.Entries)
	if p.page.packets++; p.page.Done || p.page.packets == mostPackets {
		p.endPage(now)
	}
	return raw
}

// wantsExtraPage is true in a lull, and under a feed that is as fast as a table can take in. A new tablet's is no faster, so it would take long to pay off the debt.
func (p *Pager) wantsExtraPage(now time.Duration, n, before uint64) bool {
	isFlatOut := now < p.flatOutUntil && before >= p.repaidAt && n%packet.PageSlot == 0 && !p.sweep.blocked && p.sweep.debt() > max(leastDebt, flatOutDebt*p.sweep.size)
	return !p.Queue.HasUrgent() && (isFlatOut || p.sweep.wants(n) && !p.isAwaited(now))
}

// behind counts the packets up to the last update that the table has yet to take in.
func (p *Pager) behind() uint64 { return p.published - min(p.published, p.Keeper.At) }

func (p *Pager) isAwaited(now time.Duration) bool { return p.Queue.Since() <= now-patience }

// givesWay lets a page finish one entry however long that is, or sweeps would stop at it. An urgent update prevents that only once in a row.
func (p *Pager) givesWay(now time.Duration) bool {
	age := now - p.page.began
	return p.Queue.HasUrgent() && age >= urgentTime && (p.page.Entries > 0 || !p.thwarted) ||
		p.page.Entries > 0 && (p.page.packets >= leastPackets && now >= p.flatOutUntil || age >= leastTime) && p.isAwaited(now)
}

// startPage gives the page an empty range while the table is not exact. To write none would say that there are no subjects.
func (p *Pager) startPage(now time.Duration, packer *packet.Packer, n uint64) {
	k, page := p.Keeper, &page{began: now, whole: p.after, open: p.after, behind: p.behind()}
	if p.page, p.sweep.lastPage = page, n; !k.Exact() {
		page.PageWriter = packer.StartPage(packet.Page{}, nil)
		return
	}
	view := k.Table.Snapshot()
	page.PageWriter = packer.StartPage(packet.Page{After: p.after, Through: k.At, Updates: k.Updates(), Partial: k.Partial(), Holes: k.Holes()}, func() (packet.Entry, bool) { return page.next(view) })
}

func (page *page) next(view table.View) (packet.Entry, bool) {
	page.whole = page.open
	for e := range view.After(page.whole) {
		page.open, page.weight = e.Subject(), page.weight+e.Weight()
		return e.Paged(), true
	}
	page.open, page.ranOut = "", true
	return packet.Entry{}, false
}

func (p *Pager) endPage(now time.Duration) {
	page, from := p.page, p.after
	if p.page, p.after = nil, page.whole; page.Done {
		p.after = page.open
	}
	page.Stop()
	p.sweep.blocked = page.Entries == 0 && page.packets == mostPackets
	if p.thwarted = page.Entries == 0 && !page.Done; page.Entries > 0 || p.after != from || page.ranOut && page.Done {
		p.sweep.wrote(from, p.after, page.packets, page.weight, page.behind)
	}
	p.sweep.rest(now + now - page.began)
}
