package ledger

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/keep"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

func TestAQuotaTrimsNothingThatAwaitsItsMark(t *testing.T) {
	m, p := shortOfRoom(t, chain, 2)
	last := m.nodes[4]
	p.publish(100)
	m.run(time.Second)
	m.unheard = func(to int, kind message.Kind) bool { return to == last.id && kind == message.KindMark }
	p.publish(5 * smallSegment)
	m.run(2 * shedGap)
	if held := last.ledger.Count(0); held < 5*smallSegment {
		t.Fatalf("only %d of the packets that await their mark are left", held)
	}

	m.unheard = nil
	last.ledger.heardMark(m.now, &neighbour{}, m.nodes[0].ledger.state.Mark)
	p.expectGaps(last.id, 100)

	p.publish(smallSegment)
	if m.run(2 * shedGap); last.ledger.Count(0) > 3*smallSegment {
		t.Errorf("%d packets are still kept", last.ledger.Count(0))
	}
}

func TestAQuotaTrimsNothingThatAwaitsItsMarkBeyondAGap(t *testing.T) {
	m, p := shortOfRoom(t, chain, 2)
	last := m.nodes[4]
	p.publish(4 * smallSegment)
	m.run(2 * shedGap)
	marked := last.ledger.mark.packets
	m.unheard = func(to int, _ message.Kind) bool { return to == last.id }
	last.ledger.log.Untrim(0) // what it shed is now a gap, which nobody fills
	p.publish(5 * smallSegment)
	m.run(2 * shedGap)
	if held := last.ledger.Count(marked); held < 5*smallSegment {
		t.Errorf("only %d of the packets that await their mark are left", held)
	}
}

func TestTabletsShedNothingThatThePostHasLostUnawares(t *testing.T) {
	for what, spoil := range map[string]func(*node){
		"a file":   func(n *node) { must(t, n.disk.Remove("000000000000.seg")) },
		"a packet": func(n *node) { n.spoil(500, 3) },
	} {
		m, p := shortOfRoom(t, triangle, 2)
		p.publish(2*smallSegment - 10)
		m.run(10 * time.Second) // the post's scrub is now at rest
		spoil(m.nodes[0])
		p.publish(20)
		m.await("shedding", time.Minute, func() bool { return !m.nodes[1].ledger.log.Has(0) && !m.nodes[2].ledger.log.Has(0) })
		m.restart(0)
		if gaps := p.readRange(0, 0, smallSegment); len(gaps) > 0 {
			t.Errorf("the post lost %s, and the site %v", what, gaps)
		}
	}
}

func TestAProofCountsOnlyForWhoSignedIt(t *testing.T) {
	m := running(t, twoCamps)
	m.makeSpare(5)
	m.run(time.Second)
	trust := func(signer, named, credited int) keep.Trust {
		raw := keeperHost{&m.nodes[signer].ledger.replica}.Sign(message.Proof{ID: site.ID(named)}, nil)
		return keeperHost{&m.nodes[1].ledger.replica}.Trust(site.ID(named), keeperHost{&m.nodes[credited].ledger.replica}.Credential(), raw)
	}
	for c, want := range map[[3]int]keep.Trust{
		{0, 0, 0}: keep.Full, {5, 5, 5}: keep.Full, {2, 2, 2}: keep.Half,
		{2, 0, 0}: keep.None, {2, 5, 5}: keep.None, {2, 3, 2}: keep.None, {2, 3, 3}: keep.None, {2, 2, 5}: keep.None,
	} {
		if got := trust(c[0], c[1], c[2]); got != want {
			t.Errorf("signed by %d in the name of %d, with the credential of %d, it weighs %d", c[0], c[1], c[2], got)
		}
	}
	if m.revokeAt(1, 5); trust(5, 5, 5) != keep.None {
		t.Error("a revoked spare is trusted")
	}
}

// The spare has room for everything, but it stores nothing, or is off.
func TestFullTabletsKeepEverySecondCopyAndTheSiteGoesOn(t *testing.T) {
	longtest.Only(t)
	fewest := [][2]int{{0, 1}, {0, 2}, {1, 2}, {2, 3}}
	for name, c := range map[string]struct {
		pairs  [][2]int
		broken []int // the first is the spare
		off    bool
	}{
		"both tablets are needed":    {fewest, []int{3}, false},
		"the spare is off":           {fewest, []int{3}, true},
		"two can be done without":    {twoCamps, []int{5}, false},
		"the stand-ins cannot write": {twoCamps, []int{5, 3, 4}, false},
	} {
		t.Run(name, func(t *testing.T) {
			m, p := shortOfRoom(t, c.pairs, 2)
			m.makeSpare(c.broken[0])
			p.publish(10)
			m.run(5 * time.Second)
			for _, id := range c.broken {
				m.nodes[id].disk.SetFault(func(op vfs.Op, name string) error {
					if op == vfs.OpWrite && strings.HasSuffix(name, ".seg") {
						return syscall.EIO
					}
					return nil
				})
			}
			if c.off {
				m.partition(c.broken...)
			}
			var longest time.Duration
			for range 6 * smallSegment / 16 {
				start := m.now
				p.publish(16)
				longest = max(longest, m.now-start)
				m.run(time.Second)
			}
			kept := 0
			for start := uint64(0); start < 4*smallSegment; start += smallSegment {
				if slices.ContainsFunc(m.nodes[1:], func(n *node) bool { return !slices.Contains(c.broken, n.id) && n.ledger.log.Has(start) }) {
					kept++
				}
			}
			if kept < 4 || longest > 10*time.Second {
				t.Errorf("tablets keep %d old segments, and an update waited %v\n%s", kept, longest, m)
			}
			m.partition()
			for _, n := range m.nodes[1:] {
				p.expectGaps(n.id, p.total-16)
			}
		})
	}
}

func TestThePostRefusesBeforeFullDisksLeaveOneCopyAndGoesOnWithTheSpare(t *testing.T) {
	m, p := shortOfRoom(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {2, 3}}, 0)
	m.makeSpare(3)
	p.publish(10)
	m.run(5 * time.Second)
	m.crash(3)
	for _, n := range m.nodes[1:3] {
		n.disk.SetCapacity(4 * segmentBytes)
	}
	p.total += 10 * smallSegment
	m.run(2 * time.Minute)
	for n := range m.status(0).Marked {
		if !m.nodes[1].ledger.log.Has(n) && !m.nodes[2].ledger.log.Has(n) {
			t.Fatalf("only the post has packet %d", n)
		}
	}
	m.start(3)
	p.publish(0)
}
