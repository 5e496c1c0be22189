package pager

import (
	"testing"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

func TestAPostThatLagsDoesNotDecodeItsOwnPages(t *testing.T) {
	s := newSite(t)
	s.feed(300, 300, 900)
	s.unmarkedFrom = len(s.log)
	s.feed(3*packet.PageGap, 300, 900)
	from := s.unmarkedFrom
	s.unmarkedFrom, s.post.reads = 0, 0
	s.pass(0)
	// A search looks at each packet of a page once, and so does reading on. Decoding takes several looks more.
	pages := s.pagePackets(from)
	if s.post.reads > 3*pages || pages == 0 {
		t.Errorf("it has read its %d packets of pages %d times", pages, s.post.reads)
	}
	s.post.expectFold()
}

func TestAFlatOutFeedBringsFewerEntriesOfExtraPagesThanUpdates(t *testing.T) {
	s := newSite(t)
	s.waitingSince = 0
	s.feed(4*packet.PageGap, 4*packet.PageGap, 10)
	s.pager.flatOutUntil = control.Never
	from, updates := len(s.log), 4*packet.PageGap
	s.feed(updates, updates, 10)
	entries := 0
	for n := from; n < len(s.log); n++ {
		if n%packet.PageSlot == 0 && n%packet.PageGap != 0 {
			page, _ := new(packet.Reader).Page(s.post.Packet, uint64(n))
			entries += len(page.Entries)
		}
	}
	if entries > updates/2 {
		t.Errorf("%d updates have brought %d entries", updates, entries)
	}
}
