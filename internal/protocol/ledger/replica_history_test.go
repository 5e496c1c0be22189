package ledger

import (
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

func TestAReaderThatIsCutOffAfterAJumpWaits(t *testing.T) {
	m, p := shortOfRoom(t, chain, 0, 4)
	p.publish(6000)
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	m.start(4)
	p.total += 100
	tablet, place := m.nodes[4], new(Latest)
	m.await("a start", 5*time.Second, func() bool { _, ok := tablet.place(place); return ok })
	m.partition(4)
	tablet.reader.paused, m.unheard = false, nil // it fails at any error
	if m.run(time.Minute); !m.status(4).Wait.OutOfReach || m.status(4).Wait.First != tablet.reader.cursor.Seq+1 {
		t.Fatalf("its status does not say what it waits for\n%s", m)
	}
	m.partition()
	m.await("all updates", 5*time.Second, func() bool { return tablet.reader.cursor.Seq == p.total })
}

func TestAReaderGetsWhatIsFetchedThoughNothingHasComeSinceAJump(t *testing.T) {
	m, p := shortOfRoom(t, chain, 0)
	p.publish(85)
	m.run(time.Second)
	m.partition(4)
	p.publish(41)
	m.run(time.Second)
	m.partition(3, 4)
	m.crash(4)
	p.publish(3000)
	m.nodes[3].ledger.Adopt(m.now, m.nodes[0].ledger.state.Mark)
	_, _, err := m.nodes[3].ledger.Start(m.now, new(Latest), Touch{Live: true})
	must(t, err)
	m.start(4)
	if gaps := p.readRange(4, 0, 126); len(gaps) > 0 {
		t.Fatal(gaps)
	}
}

func TestASlowReaderGetsWhatItsTabletHasShedMeanwhile(t *testing.T) {
	longtest.Only(t)
	m, p := shortOfRoom(t, chain, 2, 4)
	p.publish(12 * smallSegment)
	m.start(4)
	for after := uint64(0); after < p.total; after += 450 {
		if gaps := p.readRange(4, after, min(after+450, p.total)); len(gaps) > 0 {
			t.Fatal(gaps)
		}
		m.run(time.Second)
	}
	if held := m.nodes[4].ledger.Count(0); held > 3*smallSegment {
		t.Errorf("the tablet has kept %d packets", held)
	}
}

func TestASavedCursorWorksAnywhereInWhatAnImportLeftOut(t *testing.T) {
	longtest.Only(t)
	m, p := shortOfRoom(t, chain, 2, 4)
	p.size = func(counter uint64) int { return []int{8, 700, testCapacity}[counter/500%3] }
	p.publish(3000)
	m.run(3 * time.Second)
	m.partition(4)
	m.start(4)
	post, tablet := m.nodes[0].ledger, m.nodes[4].ledger
	for _, proof := range post.View().Proofs() {
		tablet.Adopt(m.now, proof)
		m.run(time.Second)
	}
	for block := range post.View().Blocks {
		_, _, err := tablet.Seed(m.now, block)
		must(t, err)
		m.run(hop)
	}
	m.partition()
	m.await("shedding", time.Minute, func() bool { return tablet.log.Trimmed() > 8*smallSegment })
	for _, after := range []uint64{1700, 0, 499, 750, 2200} {
		parcels := m.told[message.KindParcel]
		if gaps := p.readRange(4, after, after+1); len(gaps) > 0 || m.told[message.KindParcel] > parcels+4*2000 {
			t.Fatalf("after %d it has the gaps %v, and took %d parcels", after, gaps, m.told[message.KindParcel]-parcels)
		}
		m.run(time.Minute)
	}
	if p.expectGaps(4, 0); tablet.Count(0) > 3*smallSegment {
		t.Errorf("the tablet has kept %d packets", tablet.Count(0))
	}
}

func TestAReaderFarBehindOnAReadOnlyCardGetsEverything(t *testing.T) {
	m, p := shortOfRoom(t, chain, 0)
	m.pace, p.window = 256, 2000
	m.nodes[4].makeReadOnly()
	p.publish(20_000) // more than a log's memory holds
	if m.run(3 * time.Second); m.nodes[4].ledger.log.Has(100) {
		t.Fatal("the tablet still has it all")
	}
	p.expectGaps(4, 0)
}

func TestAReadOnlyTabletThatJumpsOnAnIdleStreamServesItsReadersToTheEnd(t *testing.T) {
	for _, after := range []uint64{0, 5000} { // the second has read at another node
		m, p := shortOfRoom(t, chain, 4)
		m.nodes[4].makeReadOnly()
		p.publish(100)
		m.run(5 * time.Second)
		m.partition(4)
		p.publish(100*packet.BlockSize - 100) // so the live run starts with nothing in it
		m.run(5 * time.Second)
		m.partition()
		tablet, place := m.nodes[4].ledger, new(Latest)
		m.await("a jump", 5*time.Second, func() bool {
			m.nodes[4].place(place)
			return tablet.Missing(0) == p.total
		})
		p.expectGaps(4, after)
	}
}

func (n *node) makeReadOnly() {
	n.disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpWrite {
			return syscall.EROFS
		}
		return nil
	})
}
