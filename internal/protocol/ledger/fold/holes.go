package fold

import (
	"fmt"
	"hash/crc32"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/store"
)

// mostWatched bounds the holes for which a tablet's reader has searches made.
const mostWatched = 32

// holes is all that a table has had to do without. Whether it is partial follows from that alone.
type holes struct {
	// missing has the packets that this node has passed over, and paged the Holes of the partial pages that the cover has forgotten.
	missing store.Spans
	paged   []uint32
	// last is the last packet that any of them is known to affect.
	last uint64
}

// allHoles adds those of the pages that the cover still names.
func (k *Keeper) allHoles() holes {
	all := k.holes
	for _, s := range k.cover {
		if !s.partial {
			continue
		}
		if all.last = max(all.last, s.through); !slices.Contains(all.paged, s.holes) {
			all.paged = append(slices.Clip(all.paged), s.holes)
		}
	}
	return all
}

// Partial reports that the table has had to do without some packets.
func (k *Keeper) Partial() bool { return len(k.holes.missing)+len(k.allHoles().paged) > 0 }

// Holes is a checksum of the packets that this node has passed over.
func (k *Keeper) Holes() uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, k.holes.missing)) }

// passOver has a packet fetched that packet n needs, and reports whether the table is to do without it.
func (k *Keeper) passOver(lacking, n uint64) bool {
	h := k.history
	if h.Has(lacking) || !h.Await(lacking) && !k.isBeyondReach(lacking) {
		return false
	}
	k.holes.missing.Add(store.Span{From: lacking, To: lacking + 1})
	k.holes.last = max(k.holes.last, k.At, n)
	k.spend(packet.Capacity)
	return true
}

// isBeyondReach reports that a reader has waited in vain for a packet, and that later ones are here. With none, the table is only
// stranded, so that it need not be made again when the rest comes. The same spares a watcher the loss of newer pages.
func (k *Keeper) isBeyondReach(lacking uint64) bool {
	if k.reader == nil || !k.reader.Stalled || !k.history.Seek(lacking) {
		return false
	}
	next, held := k.history.NextHeld(lacking)
	k.stranded = !held || next >= k.history.Marked() || !k.reader.OnlyExact && k.cover.latest() > k.At
	return !k.stranded
}

// isMended reports that some packet has come which the table did without.
func (k *Keeper) isMended() bool {
	return slices.ContainsFunc(k.holes.missing, func(hole store.Span) bool {
		next, held := k.history.NextHeld(hole.From)
		return held && next < hole.To
	})
}

// seekMissing has the holes searched for again, since a tablet that has shed that part would never do so. It reports whether all are still absent.
func (k *Keeper) seekMissing() (absent bool) {
	absent = true
	for _, hole := range k.holes.missing[:min(len(k.holes.missing), mostWatched)] {
		absent = k.history.Seek(hole.From) && absent
	}
	return absent
}

// postKnowsBetter reports that the table lacks something, and that packet n has ended a newer sweep of pages, from one with other holes or none.
func (k *Keeper) postKnowsBetter(n uint64, p packet.Packet) bool {
	if n < k.begunAt || p.Term.IsZero() || !p.Page && n%packet.PageGap != 0 || !k.Partial() && !k.doubts.waiting {
		return false
	}
	own := k.allHoles()
	if !p.Page || !k.endsPage(n) {
		return !p.Page && n > own.last // no page there says that there are no subjects
	}
	page, _ := k.readPage(packet.BlockStart(n))
	differs := len(own.missing) > 0 || slices.ContainsFunc(own.paged, func(holes uint32) bool { return holes != page.Holes })
	return page.Last && page.Through > own.last && (!page.Partial || differs && !k.history.Leads())
}

// endsPage reports that no more of packet n's page has come.
func (k *Keeper) endsPage(n uint64) bool {
	next, _ := k.parsed(n + 1)
	return !next.Page
}
