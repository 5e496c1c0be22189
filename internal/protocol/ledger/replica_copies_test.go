package ledger

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
)

// publishSlowly leaves time after each segment, as a real stream does.
func (p *publisher) publishSlowly(segments int) {
	for range segments {
		p.publish(smallSegment)
		p.mesh.run(3 * time.Second)
	}
}

func (m *mesh) emptyPost() {
	m.wipe(0)
	m.nodes[0].useSmallSegments()
	m.start(0)
	m.promote(0)
}

func TestNothingIsLeftToMembersThatAreOutOfReach(t *testing.T) {
	m, p := shortOfRoom(t, append([][2]int{{0, 5}, {0, 6}, {1, 3}, {2, 4}}, triangle...), 4)
	m.quota = 0
	m.makeSpare(5)
	m.crash(6)
	m.start(6)
	p.publishSlowly(4)
	m.crash(5, 6)
	p.publishSlowly(4)
	if m.run(10 * time.Second); m.status(0).Scarce == 0 {
		t.Errorf("the post does not know that copies are short\n%s", m)
	}
	m.emptyPost()
	p.publish(1)
	p.expectGaps(0, 0)
}

func TestTheLastCopyOutlastsAFullDisk(t *testing.T) {
	m, p := shortOfRoom(t, triangle, 0)
	last := m.nodes[1]
	last.disk.SetCapacity(20 * segmentBytes)
	p.publishSlowly(6)
	m.wipe(0, 2)
	last.loseDigests() // they would give way, and so be room to spare
	last.disk.SetCapacity(last.disk.Used() * 100 / 99)
	m.crash(1)
	m.start(1)
	m.run(time.Minute)
	if held := last.ledger.Count(0); held != p.total {
		t.Fatalf("it has kept %d of %d packets", held, p.total)
	}

	m.nodes[2].useSmallSegments()
	m.start(2)
	m.emptyPost()
	p.publishSlowly(2)
	p.expectGaps(0, 0)
	if s := m.status(1); s.DiskTrouble != "" || last.ledger.Count(0) > 5*smallSegment {
		t.Errorf("with the post refilled, it has not made room\n%s", m)
	}
}

func TestATabletThatCanShedNothingStopsStoring(t *testing.T) {
	m, p := shortOfRoom(t, chain, 2)
	last := m.nodes[4]
	m.unheard = func(to int, kind message.Kind) bool {
		return to == last.id && (kind == message.KindHolding || kind == message.KindProof)
	}
	p.publishSlowly(6)
	if s := m.status(last.id); !strings.Contains(s.DiskTrouble, "no other disk") || s.Delivered != p.total || s.Bytes > 4*segmentBytes || !last.ledger.log.Has(0) {
		t.Fatalf("it should keep its oldest, and deliver from memory\n%s", m)
	}
	m.unheard = nil
	if m.run(10 * time.Second); m.status(last.id).DiskTrouble != "" || m.status(last.id).Bytes > 2*segmentBytes {
		t.Errorf("it has not gone back to storing\n%s", m)
	}
}

func TestAWipedTabletWithALiveReaderVouchesOnlyOnceItHasTheRest(t *testing.T) {
	m, p := shortOfRoom(t, triangle, 0)
	p.publish(20_000)
	m.wipe(2)
	m.nodes[2].useSmallSegments()
	m.pace, p.total = 2, p.total+10
	m.start(2)
	var place Latest
	m.await("acceptance", 5*time.Minute, func() bool {
		m.nodes[2].place(&place)
		return len(p.accepted) > 20_000
	})
	if held := m.nodes[2].ledger.Count(0); held < 20_000 {
		t.Errorf("the deciding witness holds %d packets", held)
	}
}

func TestAWipedTabletThatJumpsTheLastOfItsBacklogVouchesOnlyOnceItHasThat(t *testing.T) {
	m, p := shortOfRoom(t, triangle, 0)
	p.publish(3000)
	m.wipe(2)
	m.nodes[2].useSmallSegments()
	m.pace, p.total = 1, p.total+10
	m.start(2)
	tablet := m.nodes[2]
	m.await("a short backlog", 5*time.Minute, func() bool { return tablet.ledger.Count(0) > 1200 })
	var place Latest
	m.await("acceptance", 5*time.Minute, func() bool {
		tablet.place(&place)
		return len(p.accepted) > 3000
	})
	if held := tablet.ledger.Count(0); held < 3000 || tablet.ledger.history.backlog.Lacking() > 0 {
		t.Errorf("the deciding witness holds %d packets", held)
	}
}

func TestAWitnessThatStartedReadOnlyVouchesOnceItIsWritable(t *testing.T) {
	m := running(t, triangle)
	p := m.publisher('a')
	p.publish(100)
	m.run(5 * time.Second)
	m.crash(1)
	m.nodes[1].disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			return nil
		}
		return syscall.EROFS
	})
	m.start(1)
	if m.run(10 * time.Second); m.status(1).Synced > 0 {
		t.Fatalf("a read-only disk counts as synced\n%s", m)
	}
	m.nodes[1].disk.SetFault(nil)
	m.awaitState(0, StateAccepting)
	p.publish(10)
	m.settle(p)
}

func TestARerunAfterALostSegmentPublishesOnlyWhatIsNew(t *testing.T) {
	const count = 8 * smallSegment
	m, p := shortOfRoom(t, triangle, 2)
	other := m.publisher('b')
	p.publish(6*smallSegment - 10)
	other.publish(20) // the first after the hole are another publisher's
	p.publish(count - 20 - p.total)
	m.run(5 * time.Second)
	m.emptyPost()
	m.awaitState(0, StateAccepting)
	m.run(30 * time.Second)

	var passed uint64
	for counter := uint64(1); counter <= p.total+5; {
		o := m.offer(0, 'a', counter, p.body(counter))
		switch {
		case o.Unreadable > 0:
			counter, passed = counter+o.Unreadable, passed+o.Unreadable
		case o.Verdict == Accepted && o.Repeat == (counter <= p.total):
			counter++
		default:
			t.Fatalf("update %d: %+v", counter, o)
		}
	}
	if passed != 6*smallSegment-10 || m.status(0).Accepted != count+5 {
		t.Errorf("%d were passed over\n%s", passed, m)
	}
}

func TestOneFlippedBitInABranchsOnlyCopyCostsNothing(t *testing.T) {
	for _, place := range []string{"log", "shelf"} {
		s := strandCamp(t, 1000)
		prefix := ""
		if s.wipe(0, 2); place == "shelf" {
			s.crash(5)
			s.partition()
			s.run(time.Second)
			prefix = fmt.Sprintf("stranded-%v-", s.nodes[1].ledger.shelf.Held()[0].Branch)
		}
		s.crash(1)
		file, err := s.nodes[1].disk.Open(prefix+"000000000000.seg", false)
		must(t, err)
		at, one := int64(100*slotBytes+30), make([]byte, 1)
		_, readErr := file.ReadAt(one, at)
		_, writeErr := file.WriteAt([]byte{one[0] ^ 4}, at)
		must(t, errors.Join(readErr, writeErr, file.Sync(), file.Close()))
		s.partition()
		s.startAll()
		s.await("every update", time.Minute, func() bool {
			s.run(time.Second)
			return s.lacking(5) == 0
		})
	}
}
