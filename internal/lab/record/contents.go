package record

import (
	"sync"
	"sync/atomic"
	"time"
)

const pageSize = 256

// contents is the set of distinct things that a box's readers got. Every delivery is looked up in it,
// from many goroutines, so finding a known one takes no lock.
type contents struct {
	mu    sync.Mutex
	pages map[pageKey]*page
	fresh []*sighting
}

type pageKey struct {
	term  Term
	index uint64
}

type page struct {
	key   pageKey
	slots [pageSize]atomic.Pointer[sighting]
}

type sighting struct {
	content  Content
	earliest atomic.Int64
	other    atomic.Pointer[sighting] // something else under the same term and number
}

func (c *contents) page(key pageKey) *page {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pages[key] == nil {
		c.pages[key] = &page{key: key}
	}
	return c.pages[key]
}

func (c *contents) note(p *page, got Content) {
	for slot := &p.slots[got.Seq%pageSize]; ; {
		seen := slot.Load()
		switch {
		case seen == nil:
			if c.insert(slot, got) {
				return
			}
		case seen.content.Hash != got.Hash || seen.content.Recovery != got.Recovery:
			slot = &seen.other
		default:
			// Shards of a simulation do not report in time order.
			if at := seen.earliest.Load(); at <= int64(got.At) || seen.earliest.CompareAndSwap(at, int64(got.At)) {
				return
			}
		}
	}
}

func (c *contents) insert(slot *atomic.Pointer[sighting], got Content) bool {
	seen := &sighting{content: got}
	seen.earliest.Store(int64(got.At))
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slot.CompareAndSwap(nil, seen) {
		return false
	}
	c.fresh = append(c.fresh, seen)
	return true
}

func (c *contents) take() []Content {
	c.mu.Lock()
	defer c.mu.Unlock()
	var rows []Content
	for _, seen := range c.fresh {
		row := seen.content
		row.At = time.Duration(seen.earliest.Load())
		rows = append(rows, row)
	}
	c.fresh = nil
	return rows
}
