package pool

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/distress"
	"tidecast/internal/protocol/uplink/carrier"
	"tidecast/internal/protocol/uplink/gate"
	"tidecast/internal/protocol/uplink/journal"
	"tidecast/internal/protocol/uplink/try"
)

const (
	// Each of the journal's bytes may take four of the disk, so a pool's room is this share of it.
	roomShare = 80
	// leastUrgentRoom is for neighbours' calls, and again for their pictures, however small the disk.
	leastUrgentRoom = 512 << 10
	// itemCost is about the memory that a try takes beyond its body.
	itemCost = 1 << 10
)

// item is a try that the node has, or has had.
type item struct {
	note
	key  journal.Key // of its note; its try has the next
	try  *try.Try    // nil if it is only on the disk, or gone
	hash try.Hash

	// shelf is set while it waits.
	shelf *shelf
	// leaveAt is when it may leave the node, and waitsSince when it came.
	leaveAt, waitsSince time.Duration
	// isDraft says that no other node has seen it, since its run has heard no clock.
	isDraft bool
	// mayBeKnown says that the post may have had it.
	mayBeKnown bool
	isSpread   bool
	saving
	parcel carrier.Hash // zero unless the carrier has it
	behind gate.Turn    // as that parcel says
	why    string       // it waits, by the post's word
	// given has a bit for each port whose neighbour has had it, and isCopied says that one has saved it.
	given    uint16
	isCopied bool
}

func (it *item) isCall() bool { return it.try.Call != distress.None }

// shelf has one author's tries that wait.
type shelf struct {
	author *try.Author
	lanes  [try.Lanes]lane
}

type lane struct {
	items []*item // by stamp
	bytes int
	// Another holder brought quietAfter at quietAt, and is likely to bring those after it in turn.
	quietAfter *item
	quietAt    time.Duration
}

// byAge goes by their keys for an earlier release's, which have no stamps.
func byAge(a, b *item) int { return cmp.Or(a.Stamp.Compare(b.Stamp), cmp.Compare(a.key, b.key)) }

func (p *Pool) shelfOf(author try.Key) *shelf {
	for _, s := range p.shelves {
		if s.author.Key() == author {
			return s
		}
	}
	return nil
}

func (p *Pool) newItem(t *try.Try) *item {
	return &item{note: p.noteOf(t), key: p.drawItemKey(), try: t, hash: t.Hash}
}

// drawItemKey is above those of an earlier release's reports.
func (p *Pool) drawItemKey() journal.Key { return journal.Key(p.draw()&^1 | 1<<63) }

// shelve has a try wait.
func (p *Pool) shelve(now time.Duration, it *item) {
	s := p.shelfOf(it.try.Author.Key())
	if s == nil {
		s = &shelf{author: it.try.Author}
		p.shelves = append(p.shelves, s)
	}
	l := &s.lanes[it.try.Lane()]
	at, _ := slices.BinarySearchFunc(l.items, it, byAge)
	if it.try.Lane() != try.Values {
		for _, later := range l.items[at:] { // they must leave it room, and tell the post of it
			p.takeBack(later)
		}
	}
	l.items, l.bytes = slices.Insert(l.items, at, it), l.bytes+it.Bytes
	it.shelf, it.waitsSince, it.fate, it.hash, p.byKey[it.key], p.byHash[it.try.Hash], p.due = s, now, Queued, it.try.Hash, it, it, now
	p.await(it)
	p.speakFor(it)
}

func (p *Pool) unshelve(it *item) {
	l := &it.shelf.lanes[it.try.Lane()]
	at, _ := slices.BinarySearchFunc(l.items, it, byAge)
	l.items, l.bytes = slices.Delete(l.items, at, at+1), l.bytes-it.Bytes
	if it.isSpread {
		p.Spreader.Unsaved(it.try)
	}
	it.shelf, it.why, it.given, it.isSpread, p.due = nil, "", 0, false, 0
	p.takeBack(it)
	p.stopAwaiting(it)
}

// outdate lets go of each try that a saved one makes needless. One that is on its way is left to arrive, or a value that changes
// often never would.
func (p *Pool) outdate(now time.Duration, by *item) {
	if by.Subject == "" || by.try.Bare || !by.isSaved && by.fate != Accepted {
		return
	}
	s := p.shelfOf(by.try.Author.Key())
	if s == nil {
		return
	}
	for _, old := range slices.Clone(s.lanes[try.Values].items) {
		if by.try.Outdates(old.try) && !old.isAwaited() && (by.fate == Accepted || !p.Carrier.HasLeft(old.parcel)) {
			p.end(now, old, Replaced)
		}
	}
}

// isOutdated reports that a saved try makes this one needless.
func (s *shelf) isOutdated(t *try.Try) bool {
	return s != nil && t.Lane() == try.Values && !t.Bare &&
		slices.ContainsFunc(slices.Concat(s.lanes[try.Values].items, s.lanes[try.Calls].items), func(it *item) bool { return it.isSaved && it.try.Outdates(t) })
}

// roomFor is the bytes that all neighbours have between them for tries like those of a lane, and the lanes that share it.
func (p *Pool) roomFor(of try.Lane) (bytes int, lanes []try.Lane) {
	if of == try.Calls || of == try.Pictures {
		return max(p.room/4, leastUrgentRoom), []try.Lane{of}
	}
	return p.room / 8, []try.Lane{try.Notes, try.Values}
}

// makeRoom takes from the author that has most, and reports false if this try would be the one to go. An author loses its
// oldest urgent tries, and its newest routine ones, which cannot go without the others. It loses its calls for help last.
func (p *Pool) makeRoom(now time.Duration, t *try.Try) bool {
	room, lanes := p.roomFor(t.Lane())
	cost := len(t.Body) + itemCost
	for {
		var fullest *shelf
		total, most := cost, cost
		for _, s := range p.shelves[1:] {
			held := 0
			for _, of := range lanes {
				held += s.lanes[of].bytes + itemCost*len(s.lanes[of].items)
			}
			if total += held; held > 0 && s.author.Key() == t.Author.Key() {
				held += cost
			}
			if held > most {
				fullest, most = s, held
			}
		}
		if total <= room {
			return true
		} else if fullest == nil {
			return false
		}
		items := fullest.lanes[lanes[0]].items
		if len(items) == 0 {
			items = fullest.lanes[lanes[1]].items
		}
		if chatter := slices.DeleteFunc(slices.Clone(items), (*item).isCall); len(chatter) > 0 {
			items = chatter
		}
		loser := items[len(items)-1]
		if t.Urgent {
			loser = items[0]
		}
		givesWay := !t.Urgent || loser.Stamp.Compare(t.Stamp) > 0
		if loser.isCall() != (t.Call != distress.None) {
			givesWay = loser.isCall()
		}
		if givesWay && fullest.author.Key() == t.Author.Key() {
			return false
		}
		p.giveUpCopy(now, loser)
	}
}
