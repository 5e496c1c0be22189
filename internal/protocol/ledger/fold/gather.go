package fold

import (
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/table"
)

const (
	// farBehind is the packets beyond which pages may be quicker than reading on.
	farBehind = 2 * packet.PageGap
	// A search looks at mostBlocks at a time, and has fetched what the links bring in half a second, or leastSought packets.
	mostBlocks, leastSought = 12, 48
	// A page's length shows only at its end, so no more of it is sought than pageGrowth times what has come.
	pageGrowth = 8
)

// search goes back through the blocks that may start with a page, until none can be newer than what the table has.
type search struct {
	// The slots from floor up to next are yet to be looked at. top is the mark when it began, and at is where it has left the keeper's At.
	floor, next, top, at uint64
	open                 []candidate
	arrived              uint64 // the next block from top on that takeArrived is to look at
	// begun and ended are of the first search. missed says that this one has passed over packets which were out of reach.
	// cut says that it met a page which went on past the mark.
	begun, ended, missed, cut bool
	sought                    int // in this turn
}

// candidate is a block whose packets before end are a page's.
type candidate struct{ start, end uint64 }

func slotOf(n uint64) uint64 { return n - n%packet.PageSlot }

// wantsPages reports that a new search is due.
func (k *Keeper) wantsPages(marked uint64) bool {
	s := &k.search
	switch {
	case !s.begun || marked < s.top:
		return true
	case len(s.open) > 0 || s.next > max(s.floor, k.At):
		return false
	case k.isBusy && marked < k.heldUntil:
		return false // its time is going to making it exact, and it may never be faster than the post
	case k.used > 0 && k.keepsToItsPages(marked) && !k.history.Has(marked-min(marked, packet.PageSlot)):
		return false // its links are going to making it exact, which each newer page would put off
	case k.At+packet.BlockSize < s.top && marked > s.top && (s.cut || packet.BlockStart(marked-1) >= s.top):
		return true // the post may have written a sweep, and then have nothing more to say
	case marked <= k.At+farBehind && k.used > 0:
		return false
	}
	return marked >= s.top+packet.PageSlot || s.missed && k.At >= s.at+packet.PageSlot
}

// keepsToItsPages is true where the links bring about what the post makes. On much faster ones newer pages hardly put off being
// exact. On much slower ones they are the only way to fresh values, and are skipped only for a reader that takes nothing less than exact.
func (k *Keeper) keepsToItsPages(marked uint64) bool {
	intake, stream := k.history.Rates()
	top := k.search.top
	if intake >= 4*stream || top > max(k.At, k.cover.latest())+farBehind {
		return false
	}
	return marked < k.heldUntil || stream/2 <= intake && k.At < top
}

func (k *Keeper) beginSearch(marked uint64) {
	s, floor := &k.search, slotOf(k.search.top)
	if marked > s.top+farBehind && k.At >= k.cover.latest() || k.used == 0 {
		k.whole = false
		k.history.GoLive()
	}
	if s.missed || marked < s.top {
		floor = 0
	}
	*s = search{floor: floor, next: marked, top: marked, arrived: packet.BlockStart(marked), at: k.At, begun: true, ended: s.ended && k.used > 0}
}

func (k *Keeper) gather() {
	if marked := k.history.Marked(); k.wantsPages(marked) {
		k.beginSearch(marked)
	}
	s := &k.search
	if s.sought = 0; len(s.open) > 0 {
		k.takeArrived()
	}
	for i := 0; k.work > 0 && i < mostBlocks; {
		if i == len(s.open) {
			if s.next <= max(s.floor, k.At) {
				s.ended = s.ended || i == 0
				return
			}
			s.next = slotOf(s.next - 1)
			s.open = append(s.open, candidate{s.next, s.next})
		}
		if k.examine(i) {
			s.open = slices.Delete(s.open, i, i+1)
		} else {
			i++
		}
	}
}

// examine takes a candidate's page if it has one, and reports false while it must wait for packets.
func (k *Keeper) examine(i int) (done bool) {
	s := &k.search
	start := s.open[i].start
	if start <= k.At || start < s.floor {
		return true
	}
	limit := min(start+packet.BlockSize, k.history.Marked())
	for n := s.open[i].end; n < limit; n++ {
		p, held := k.parsed(n)
		if !held && !k.seek(n, min(limit, n+1+pageGrowth*(n-start))) {
			return false
		}
		if held && !p.Page && n%packet.PageGap == 0 {
			k.take(packet.Page{Through: n, Updates: p.Before, Last: true}, 0)
		}
		if !p.Page {
			break
		}
		if s.open[i].end = n + 1; n == start && limit < s.top && limit%packet.PageSlot != 0 {
			s.open = slices.Insert(s.open, i+1, candidate{limit, limit})
		}
	}
	if s.open[i].end > start {
		s.cut = s.cut || s.open[i].end >= s.top
		k.takeAt(start)
	}
	return true
}

// takeArrived takes the pages that the live stream has brought during a search. They may make the older ones needless.
func (k *Keeper) takeArrived() {
	for s := &k.search; k.work > 0 && k.history.Has(s.arrived); s.arrived += packet.BlockSize {
		end := s.arrived
		for ; end < s.arrived+packet.BlockSize; end++ {
			if p, held := k.parsed(end); !held {
				return
			} else if !p.Page {
				break
			}
		}
		if end > s.arrived {
			k.takeAt(s.arrived)
		}
	}
}

func (k *Keeper) takeAt(start uint64) {
	if k.isPastOwnPage(start) {
		return
	}
	switch page, found := k.readPage(start); {
	case found && (!page.Partial || !k.history.Leads()):
		k.take(page, start)
	case found && start < k.term.First:
		k.Mends++ // this post may have what that one lacked
	}
}

// isPastOwnPage spares a post that lags behind its press the decoding of pages which it has made from this very table.
func (k *Keeper) isPastOwnPage(start uint64) bool {
	if !k.history.Leads() || start < k.term.First {
		return false
	}
	head, found := k.history.Bodies().Fresh().Page(func(n uint64) []byte {
		if n != start {
			return nil
		}
		return k.packet(n)
	}, start)
	return found && head.Through <= k.At
}

// seek has some packets fetched, and reports whether the first is absent.
func (k *Keeper) seek(from, to uint64) (absent bool) {
	s := &k.search
	intake, _ := k.history.Rates()
	for n := from; n < to && s.sought < max(leastSought, int(intake/2)); n++ {
		if n > from && k.history.Has(n) {
			continue
		}
		if s.sought++; k.history.Seek(n) && n == from {
			s.missed = true
			return true
		}
	}
	return false
}

func (k *Keeper) readPage(start uint64) (packet.Page, bool) {
	page, found := k.history.Bodies().Fresh().Page(k.packet, start) // the shared one would keep dozens of pages expanded
	k.spend(len(page.Entries) * table.Overhead)
	return page, found
}

// take replaces those parts of a page's range for which it is newer than the table. start is 0 for one that was not written, since it is empty.
func (k *Keeper) take(page packet.Page, start uint64) {
	entries, last := make([]table.Entry, 0, len(page.Entries)), page.After
	for _, r := range page.Entries {
		e, ok := table.FromPage(r)
		if !ok || e.Subject() <= last {
			return // no honest post wrote it
		}
		entries, last = append(entries, e), e.Subject()
	}
	if page.Through <= k.At || page.Through >= k.used {
		return
	}
	from := k.cover.split(page.After)
	to := len(k.cover)
	if !page.Last {
		to = k.cover.split(last)
	}
	for i := from; i < to; i++ {
		s, last, count := &k.cover[i], k.cover.last(i), len(entries)
		if last != "" {
			count, _ = table.Search(entries, last+"\x00")
		}
		if s.through < page.Through {
			k.Table.Replace(s.after, last, entries[:count])
			k.doubts.Replace(s.after, last, nil)
			s.through, s.page, s.updates, s.partial, s.holes = page.Through, start, page.Updates, page.Partial, page.Holes
		}
		entries = entries[count:]
	}
	if earliest := k.cover.earliest(); earliest > k.At { // pages have replaced all that it had
		k.At, k.holes, k.pagedUpdates = earliest, holes{}, k.cover.leastUpdates()
	}
	// In a burst, dozens of older pages may lie between a page and the place that it names.
	k.search.at, k.search.floor = k.At, max(k.search.floor, slotOf(k.cover.oldestPage()))
}
