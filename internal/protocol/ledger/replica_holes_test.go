package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/backlog"
	"tidecast/internal/protocol/ledger/digests"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

const (
	// smallSegment stands in for 16,384 packets, so that a test can fill many.
	smallSegment = 1024
	slotBytes    = 6 + testCapacity + packet.MaxOverhead
	segmentBytes = smallSegment*(slotBytes+digests.PacketBytes) + 1
)

// shortOfRoom returns a running site with small segments and no readers, whose tablets have that quota.
func shortOfRoom(t testing.TB, pairs [][2]int, segments int64, down ...int) (*mesh, *publisher) {
	m := newMesh(t, 1, pairs)
	m.quota, m.pace = segments*segmentBytes, 16
	for _, n := range m.nodes {
		n.reader.paused = true
		n.useSmallSegments()
	}
	for id := range m.nodes {
		if !slices.Contains(down, id) { // one that had run would count as room for a second copy
			m.start(id)
		}
	}
	p := m.publisher('a')
	p.window = 200
	return m, p
}

func (n *node) useSmallSegments() {
	log, err := store.Open(0, store.Config{FS: n.disk, Site: n.identity.Site, MaxPacket: testCapacity + packet.MaxOverhead, SegmentPackets: smallSegment})
	must(n.mesh.t, errors.Join(err, log.Close()))
}

// spoil flips some bits of a packet on the node's disk.
func (n *node) spoil(number uint64, bits byte) {
	t := n.mesh.t
	file, err := n.disk.Open(fmt.Sprintf("%012d.seg", number-number%smallSegment), false)
	must(t, err)
	at, bit := int64(number%smallSegment*slotBytes+30), make([]byte, 1)
	_, readErr := file.ReadAt(bit, at)
	_, writeErr := file.WriteAt([]byte{bit[0] ^ bits}, at)
	must(t, errors.Join(readErr, writeErr, file.Sync(), file.Close()))
}

// flip damages a packet beyond mending, and has the node read it.
func (n *node) flip(number uint64) {
	if n.spoil(number, 3); n.ledger.log.Read(number, nil) != nil {
		n.mesh.t.Fatalf("packet %d survived", number)
	}
	n.step()
}

// readRange follows a node from after one update until it has last, and checks each against what was
// published. It goes on past the gaps that it is told of, and returns them as "FIRST-LAST lost".
func (p *publisher) readRange(id int, after, last uint64) (gaps []string) {
	m, cursor := p.mesh, Cursor{Seq: after}
	m.t.Helper()
	m.await(fmt.Sprintf("update %d at node %d", last, id), time.Minute, func() bool {
		for cursor.Seq < last {
			updates, err := m.nodes[id].ledger.Read(cursor, 256, nil)
			if gap, ok := errors.AsType[*GapError](err); ok {
				gaps = append(gaps, fmt.Sprintf("%d-%d lost", cursor.Seq+1, gap.Resume.Seq))
				cursor = gap.Resume
				continue
			}
			if must(m.t, err); len(updates) == 0 {
				return false
			}
			for _, u := range updates {
				if u.Cursor.Seq != cursor.Seq+1 || !bytes.Equal(u.Body, p.body(u.Cursor.Seq)) {
					m.t.Fatalf("after update %d, node %d gave a wrong one as %d", cursor.Seq, id, u.Cursor.Seq)
				}
				cursor = u.Cursor
			}
		}
		return true
	})
	return gaps
}

func (p *publisher) expectGaps(id int, after uint64, want ...string) {
	p.mesh.t.Helper()
	if got := p.readRange(id, after, p.total); fmt.Sprint(got) != fmt.Sprint(want) {
		p.mesh.t.Fatalf("node %d has the gaps %q, not %q\n%s", id, got, want, p.mesh)
	}
}

func TestAnOldHoleAtATabletIsMendedThroughTrimmedNeighbours(t *testing.T) {
	m, p := shortOfRoom(t, chain, 2, 4)
	m.quota = 0
	m.start(4)
	p.publish(3300)
	m.run(5 * time.Second)
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	m.nodes[4].flip(100)
	p.publish(100)
	p.expectGaps(4, 101) // the live stream has not waited

	revision := m.nodes[4].ledger.Revision()
	m.unheard = nil
	p.expectGaps(4, 0)
	if l := m.nodes[4].ledger; l.Floor() != 0 || l.Revision() == revision {
		t.Error("the scheduler has not been told of the mend")
	}
	if parcels := m.told[message.KindParcel]; parcels > 8 {
		t.Errorf("one packet took %d parcels over four hops", parcels)
	}
}

func TestATabletWithAHoleThatNobodyCanFillIsStillAWitness(t *testing.T) {
	m, p := shortOfRoom(t, triangle, 0)
	p.publish(3300)
	m.run(5 * time.Second)
	for _, n := range m.nodes {
		n.flip(100)
		n.flip(2500)
	}
	p.publish(100)
	m.powerLoss(1)
	m.start(1)
	m.nodes[1].ledger.log.Read(100, nil)
	p.publish(100)
	p.expectGaps(1, 0, "101-101 lost", "2501-2501 lost")
}

func TestALateTabletLosesOnlyWhatThePostHasLost(t *testing.T) {
	m, p := shortOfRoom(t, chain, 2, 4)
	p.publish(3300)
	m.run(5 * time.Second)
	m.nodes[0].flip(64)
	m.quota = 0
	m.start(4)
	p.expectGaps(4, 0, "65-65 lost")
	if s := m.status(4); s.Lacking != 1 {
		t.Errorf("it says that it lacks %d packets", s.Lacking)
	}
}

func TestNoReaderIsToldOfAHoleOnceAFarHolderIsBack(t *testing.T) {
	for name, read := range map[string]func(*Ledger) (bool, error){
		"in order": func(l *Ledger) (bool, error) {
			updates, err := l.Read(Cursor{Seq: 100}, 1, nil)
			return len(updates) > 0, err
		},
		"of a file": func(l *Ledger) (bool, error) {
			through, err := l.ReadParts(100, 1, nil)
			return through > 100, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, p := shortOfRoom(t, chain, 2, 4) // those between have shed it, so they do not search
			m.quota = 0
			m.start(4)
			p.publish(3300)
			m.run(5 * time.Second)
			m.partition(4)
			m.nodes[0].flip(100)
			answer := func() (err error) {
				m.await("an answer", time.Minute, func() (got bool) {
					got, err = read(m.nodes[1].ledger)
					m.nodes[1].step()
					return got || err != nil
				})
				return err
			}
			for range 2 {
				if err := answer(); !errors.As(err, new(*GapError)) {
					t.Fatalf("with the only holder cut off, the reader got %v", err)
				}
				m.run(2 * time.Second)
			}
			m.partition()
			m.run(time.Second)
			must(t, answer())
		})
	}
}

func TestHistoryCrossesTabletsThatDoNotKeepIt(t *testing.T) {
	longtest.Only(t)
	for _, loss := range []float64{0, 0.2} {
		m, p := shortOfRoom(t, twoCamps, 2, 5)
		p.publish(6000)
		m.run(5 * time.Second)
		m.quota, m.loss = 0, loss
		m.start(5)
		p.total += 500
		p.expectGaps(5, 0)
		if parcels := m.told[message.KindParcel]; loss == 0 && parcels > 3*6500 {
			t.Errorf("%d parcels for three hops", parcels)
		}
		p.expectGaps(3, 0)
	}
}

func TestHistoryComesFromAFarTabletWhileThePostIsDown(t *testing.T) {
	m, p := shortOfRoom(t, chain, 2, 1, 4)
	m.quota = 0
	m.start(1)
	p.publish(4000)
	m.run(5 * time.Second)
	m.crash(0)
	m.start(4)
	p.expectGaps(4, 0)
}

func TestAReaderWaitsForAHolderThatIsOutOfReach(t *testing.T) {
	m, p := shortOfRoom(t, chain, 2, 4)
	p.publish(4000)
	m.run(5 * time.Second)
	m.crash(0)
	m.quota = 0
	m.start(4)
	m.nodes[4].reader.paused = false // it fails at any error
	if m.run(time.Minute); m.status(4).Wait != (backlog.Wait{First: 1, Last: 2048, OutOfReach: true}) || m.nodes[4].ledger.Backlog().Awaited > 0 {
		t.Fatalf("it does not say what its reader waits for, or would slow the post for it\n%s", m)
	}

	before := m.told[message.KindTrail]
	m.run(time.Minute)
	if trails := m.told[message.KindTrail] - before; trails > 100 {
		t.Errorf("a minute of looking took %d messages", trails)
	}
	m.start(0)
	m.run(15 * time.Second)
	p.expectGaps(4, 0)
}

func TestATabletWithLittleRoomHandsItsReaderAllHistory(t *testing.T) {
	longtest.Only(t)
	const segment = 16384 // the real size, since the fetcher brings 8,192 packets at once
	m := newMesh(t, 1, chain)
	m.quota, m.pace = 1, 256
	for _, n := range m.nodes {
		n.reader.paused = true
	}
	m.start(0, 1, 2, 3)
	m.promote(0)
	p := m.publisher('a')
	p.window = 2000
	p.publish(7 * segment)
	m.run(5 * time.Second)
	m.start(4)
	m.nodes[4].reader.paused = false
	p.total += 3000
	m.await("all updates", time.Minute, func() bool {
		if bytes := m.nodes[4].disk.Used(); bytes > 5*segment*slotBytes {
			t.Fatalf("the log takes %d bytes", bytes)
		}
		for range 10 {
			m.nodes[4].reader.follow(t, m.nodes[4].ledger)
		}
		return len(m.nodes[4].reader.got) == int(p.total)
	})
}

func TestAForgedParcelIsNeverKept(t *testing.T) {
	m, p := shortOfRoom(t, twoCamps, 2, 5)
	p.publish(4000)
	m.run(5 * time.Second)
	m.quota = 0
	m.start(5)
	victim := m.nodes[5].ledger
	for m.status(5).Forged < 3 && m.now < time.Minute {
		for n := uint64(5); n < 2048; n += packet.BlockSize {
			forged := m.nodes[0].ledger.Packet(n, nil)
			forged[len(forged)-1] ^= 1
			victim.Heard(m.now, 3, message.Encode(message.Parcel{Term: m.status(0).Term, Number: n}, forged))
		}
		m.run(hop)
		if m.status(5).Forged > 0 && m.status(5).Lacking == 0 {
			break
		}
	}
	p.expectGaps(5, 0)
	if m.status(5).Forged == 0 {
		t.Error("no forgery was seen")
	}
}

func TestALatestReaderIsLiveWhileHistoryFillsInBehind(t *testing.T) {
	m, p := shortOfRoom(t, chain, 0)
	p.publish(100)
	m.run(3 * time.Second)
	m.crash(4)
	p.publish(8000)
	m.partition(4)
	m.start(4)
	m.pace = 1

	var place Latest
	var cursor Cursor
	started := func() (ok bool) {
		cursor, ok = m.nodes[4].place(&place)
		return ok
	}
	if m.run(5 * time.Second); started() {
		t.Fatalf("a tablet that is cut off starts after %d", cursor.Seq)
	}
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	m.partition()
	m.after(time.Second, func() { p.total += 500 })
	m.await("a start", 3*time.Second, func() bool { return started() && m.status(4).Delivered > cursor.Seq })
	if cursor.Seq != 8100 {
		t.Fatalf("it starts after %d", cursor.Seq)
	}
	p.expectGaps(4, cursor.Seq)

	m.powerLoss(4)
	m.start(4)
	p.publish(10)
	m.await("the live stream after a restart", 5*time.Second, func() bool { return m.status(4).Delivered == p.total })
	if m.status(4).Lacking < 7000 {
		t.Fatalf("the test has not kept history back\n%s", m)
	}
	m.unheard = nil
	p.expectGaps(4, 0)
}

func TestALatestReaderOnACurrentNodeMissesNothingNew(t *testing.T) {
	m, p := shortOfRoom(t, triangle, 0)
	for _, before := range []uint64{0, 70, 3000} {
		p.publish(before)
		m.run(5 * time.Second)
		var place Latest
		last := p.total
		if cursor, ok := m.nodes[1].place(&place); !ok || cursor.Seq != last {
			t.Fatalf("it is placed after %d, not %d", cursor.Seq, last)
		}
		p.publish(500)
		m.run(time.Second)
		if cursor, ok := m.nodes[1].place(&place); !ok || cursor.Seq != last {
			t.Errorf("it starts after %d, not %d", cursor.Seq, last)
		}
	}
}

func TestAReturningTabletStaysWithTheScheduler(t *testing.T) {
	m, p := shortOfRoom(t, chain, 0, 4)
	p.publish(6000)
	m.pace = 2
	m.start(4)
	p.expectGaps(4, 0)
	for kind := message.KindFloor; kind <= message.KindRefusal; kind++ {
		if m.told[kind] > 0 {
			t.Errorf("%d messages of kind %d", m.told[kind], kind)
		}
	}
}

// fewestCopies is the least number of disks that hold any packet.
func (m *mesh) fewestCopies() int {
	fewest := len(m.nodes)
	for n := uint64(0); n < m.status(0).Held; n += packet.BlockSize {
		copies := 0
		for _, node := range m.nodes {
			if disk, err := store.OpenReader(node.disk.Synced()); err == nil && disk.Read(n, nil) != nil {
				copies++
			}
		}
		fewest = min(fewest, copies)
	}
	return fewest
}

func TestSmallDisksShedDifferentPartsAndSayWhenTheyCannot(t *testing.T) {
	longtest.Only(t)
	m, p := shortOfRoom(t, twoCamps, 0)
	sizes := []int64{0, 16, 12, 12, 8, 7} // in segments; less a tenth and the newest two, room for 18 old ones twice
	for id, size := range sizes {
		m.nodes[id].disk.SetCapacity(size * segmentBytes)
	}
	publish := func(segments uint64) {
		for range segments {
			p.publish(smallSegment)
			m.run(3 * time.Second)
			for id, size := range sizes[1:] {
				if s, used := m.status(id+1), m.nodes[id+1].disk.Used(); s.DiskTrouble != "" || used > size*segmentBytes*9/10 {
					t.Fatalf("node %d uses %d bytes: %+v", id+1, used, s)
				}
			}
		}
	}
	publish(20)
	if copies, scarce := m.fewestCopies(), m.status(0).Scarce; copies < 3 || scarce > 0 {
		t.Fatalf("some update has %d copies, and the post counts %d as scarce", copies, scarce)
	}

	m.wipe(1)
	m.nodes[1].useSmallSegments()
	m.nodes[1].disk.SetCapacity(sizes[1] * segmentBytes)
	m.start(1)
	m.await("word of the loss", 10*time.Second, func() bool { return m.status(0).Scarce > 0 })
	m.await("three copies again", time.Minute, func() bool { return m.status(0).Scarce == 0 })
	if m.run(3 * time.Second); m.fewestCopies() < 3 {
		t.Fatalf("some update has %d copies", m.fewestCopies())
	}

	publish(4)
	if copies, scarce := m.fewestCopies(), m.status(0).Scarce; copies >= 3 || scarce == 0 {
		t.Fatalf("with too little room, the fewest copies are %d, and the post counts %d as scarce", copies, scarce)
	}
	p.expectGaps(0, 0)
}

func TestATabletGivenRoomFetchesWhatItTrimmed(t *testing.T) {
	m, p := shortOfRoom(t, chain, 2)
	p.publish(4000)
	m.run(5 * time.Second)
	m.crash(3)
	m.quota = 0
	m.start(3)
	p.expectGaps(3, 0)
}
func TestAHoleAtThePostThatNobodyCanFillCostsOnlyItself(t *testing.T) {
	m, p := shortOfRoom(t, triangle, 2)
	p.publish(3300)
	m.run(5 * time.Second)
	m.nodes[0].flip(100)
	p.publish(100)
	p.expectGaps(0, 0, "101-101 lost")
	p.expectGaps(1, 0, "101-101 lost")

	m.powerLoss(0)
	m.start(0)
	m.nodes[0].ledger.log.Read(100, nil)
	p.publish(100)
	p.expectGaps(0, 0, "101-101 lost")
	p.expectGaps(2, 2048)
}

func TestAnEmptiedPostGoesOnFromWhatTrimmedTabletsHold(t *testing.T) {
	m, p := shortOfRoom(t, triangle, 2)
	p.publish(3300)
	m.run(5 * time.Second)
	m.wipe(0)
	m.nodes[0].useSmallSegments()
	m.start(0)
	m.promote(0)
	p.publish(100)
	p.expectGaps(0, 0, "1-2048 lost")
	p.expectGaps(1, 0, "1-2048 lost")
	if got := p.accepted[p.total].Seq; got != p.total {
		t.Errorf("the last update has the number %d", got)
	}
}

func TestAStarvedReadersGapGoesBeforeTheStreamUnlessAnotherReaderIsLive(t *testing.T) {
	m, p := shortOfRoom(t, chain, 0, 4)
	p.publish(6000)
	m.full = true
	m.start(4)
	p.total, p.window = 1<<20, 2
	tablet := m.nodes[4]
	var place Latest
	var live Cursor
	m.await("a start", 5*time.Second, func() (ok bool) {
		live, ok = tablet.place(&place)
		return ok
	})
	tablet.reader.paused = false
	for range 100 {
		due := m.status(0).Delivered
		m.run(200 * time.Millisecond)
		updates, err := tablet.ledger.Read(live, 1000, nil)
		if must(t, err); len(updates) > 0 {
			live = updates[len(updates)-1].Cursor
		}
		if live.Seq < due {
			t.Fatalf("the live reader is held up at %d\n%s", live.Seq, m)
		}
	}
	if got := len(tablet.reader.got); got > 1000 {
		t.Fatalf("the test has let %d updates of history through", got)
	}
	m.await("history", 15*time.Second, func() bool { return tablet.reader.cursor.Seq > live.Seq })
}

func TestATabletsReaderGetsAllThatThePostHasOfABlockWithHoles(t *testing.T) {
	longtest.Only(t)
	for _, holes := range [][]uint64{{100}, {64}, {127, 128}, {70, 71, 90, 140}} {
		m, p := shortOfRoom(t, chain, 2)
		p.publishSlowly(3)
		m.await("shedding", time.Minute, func() bool {
			return !slices.ContainsFunc(m.nodes[1:], func(n *node) bool { return n.ledger.log.Has(100) })
		})
		for _, n := range holes {
			m.nodes[0].spoil(n, 3)
		}
		p.expectGaps(4, 0, p.readRange(0, 0, p.total)...)
	}
}

func TestRemainsThatAreNotAsThePostSignedThemAreNotDelivered(t *testing.T) {
	m, p := shedEverywhere(t)
	m.nodes[0].flip(100)
	altered := 0
	m.rewrite = func(_ int, raw []byte) []byte {
		parcel, tail, ok := message.Decode[message.Parcel](raw)
		if !ok || parcel.Term != backlog.RemainsOf(m.status(0).Term) || parcel.Number != 99 || altered == 3 {
			return raw
		}
		altered++
		return message.Encode(parcel, append(tail[:parcel.Padding:parcel.Padding], m.nodes[0].ledger.Packet(98, nil)...))
	}
	if p.expectGaps(1, 0, "101-101 lost"); altered != 3 {
		t.Errorf("%d were altered", altered)
	}
}

// holedSpare has promoted node 5, which has then lost the only copy of the old post's update 65.
func holedSpare(t *testing.T) *publisher {
	m, p := shortOfRoom(t, twoCamps, 2)
	m.makeSpare(5)
	p.publishSlowly(3)
	m.await("shedding", time.Minute, func() bool {
		return m.nodes[5].ledger.log.Has(100) && !slices.ContainsFunc(m.nodes[1:5], func(n *node) bool { return n.ledger.log.Has(100) })
	})
	m.run(3 * time.Second)
	m.crash(0)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	m.restart(5)
	m.awaitState(5, StateAccepting)
	m.nodes[5].flip(64)
	return p
}

// A thief could otherwise put anything in the place of history that the tablets in reach have shed.
func TestAPostsWordDoesNotVouchForWhatAnotherKeyMade(t *testing.T) {
	p := holedSpare(t)
	p.expectGaps(5, 0, "65-65 lost")
	for n := range uint64(packet.BlockSize - 1) {
		p.mesh.nodes[5].rewrite(65 + n)
	}
	for range 600 {
		p.mesh.run(100 * time.Millisecond)
		if updates, _ := p.mesh.nodes[4].ledger.Read(Cursor{Seq: 65}, 1, nil); len(updates) > 0 {
			t.Fatal("a rewritten update is delivered")
		}
	}
	if p.expectGaps(4, 128); p.mesh.nodes[4].ledger.log.CountWithin(64, 128) > 0 || len(p.readRange(4, 0, 64)) > 0 {
		t.Error("a rewritten packet is kept, or has cost an earlier one")
	}
}

func TestATabletsReaderGetsAllThatAPromotedSpareHas(t *testing.T) {
	p := holedSpare(t)
	if own, tablets := p.readRange(5, 0, p.total), p.readRange(4, 0, p.total); !slices.Equal(own, tablets) {
		t.Errorf("the spare has the gaps %v, and a tablet %v", own, tablets)
	}
}
