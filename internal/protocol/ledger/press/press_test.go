package press

import (
	"crypto/ed25519"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/quorum"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/ledgertest"
	"tidecast/internal/testkit/longtest"
)

const ample = 1000 // packets a second

// shop is a press with its Source and its Post.
type shop struct {
	*ledgertest.Node
	t        *testing.T
	press    *Press
	waiting  []int // the sizes of updates
	packed   int   // of the first
	counter  uint64
	awaited  bool
	released []store.Span
}

func newShop(t *testing.T) *shop {
	nodes := ledgertest.Site(t, 1)
	ledgertest.OpenTerm(nodes)
	s := &shop{Node: nodes[0], t: t}
	me := s.Keys.Me()
	s.press = New(0, Config{
		Source: s, Pages: noPages{}, Post: s, Log: s.Log, Tally: quorum.NewTally(0, s.Term(), s.Keys, s.Marked), Term: s.Term(),
		Digest: packet.NewDigest(me.Site), Secret: me.SignSecret, Capacity: ledgertest.Capacity, NoCompression: true,
	})
	return s
}

func (s *shop) Wanted() bool { return len(s.waiting) > 0 }

func (s *shop) Pack(_ time.Duration, _ uint64, add func(packet.Record, int, bool) (int, float64, uint64)) {
	for len(s.waiting) > 0 {
		taken, _, seq := add(packet.Record{Counter: s.counter + 1, Body: make([]byte, s.waiting[0])}, s.packed, s.awaited)
		if s.packed += taken; seq == 0 {
			return
		}
		if s.waiting, s.packed, s.counter = s.waiting[1:], 0, s.counter+1; seq != s.counter {
			s.t.Fatalf("update %d got the number %d", s.counter, seq)
		}
	}
}

func (s *shop) Marked() uint64                         { return 0 }
func (s *shop) SaveProgress(_ uint64, done store.Done) { s.Run(func() error { return nil }, done) }
func (s *shop) Count(time.Duration)                    {}
func (s *shop) ReviewBy(time.Duration)                 {}

func (s *shop) Released(_ time.Duration, from, to uint64) {
	s.released = append(s.released, store.Span{From: from, To: to})
}

func (s *shop) admit(pace float64, sizes ...int) int {
	s.waiting = append(s.waiting, sizes...)
	return s.press.Admit(s.Now, 1000, pace)
}

func (s *shop) run(span time.Duration) {
	for end := s.Now + span; s.Now < end; s.Now += time.Millisecond {
		s.press.Flush(s.Now)
		if s.Work(); s.press.Check() != nil {
			s.t.Fatal(s.press.Check())
		}
	}
}

func TestABatchIsSignedAtEveryBlocksEndAndReleasedOnlyOnceSynced(t *testing.T) {
	s := newShop(t)
	made := uint64(s.admit(ample, 100*ledgertest.Capacity))
	if made < 100 || s.press.Released != 0 || s.press.HighWater != 0 {
		t.Fatalf("of %d packets, %d are released before the disk has worked", made, s.press.Released)
	}
	if s.run(time.Millisecond); s.press.Released != made || s.press.HighWater != made || s.Log.Unsynced(0) != made {
		t.Fatalf("of %d packets, %d are released and %d recorded", made, s.press.Released, s.press.HighWater)
	}
	me := s.Keys.Me()
	digest := packet.NewDigest(me.Site)
	for n := range made {
		if raw := s.Log.Read(n, nil); !packet.EndsBlock(n) && n < made-1 {
			digest.Add(raw)
		} else if !digest.Verify(raw, me.SignKey, ed25519.Verify) {
			t.Fatalf("packet %d has no good signature", n)
		}
	}
}

func TestTheLogNeverOutrunsItsRecordByMoreThanAStartAllows(t *testing.T) {
	longtest.Only(t)
	s := newShop(t)
	s.waiting = []int{2 * MostUnrecorded * ledgertest.Capacity}
	for turn := 0; s.Wanted(); turn++ {
		if s.press.Admit(s.Now, 4*MostUnrecorded, ample); s.Log.Extent() > s.press.HighWater+MostUnrecorded || turn > 10 {
			t.Fatalf("in turn %d the log has %d packets, and the record %d", turn, s.Log.Extent(), s.press.HighWater)
		}
		s.run(roundGap)
	}
}

func TestUpdatesShareThePacketThatWaitsForItsBatch(t *testing.T) {
	s := newShop(t)
	s.admit(ample, 1)
	s.run(time.Millisecond)
	s.admit(ample, 1)
	s.waiting = []int{1, 1}
	s.press.TopUp(s.Now)
	if s.run(batchGap / 2); len(s.released) != 1 || s.press.Unsigned(1) == nil {
		t.Fatalf("within one gap it released %v", s.released)
	}
	if s.run(batchGap); s.press.Head != (quorum.Position{Packets: 2, Updates: 4}) || s.press.Released != 2 {
		t.Fatalf("it numbered %v, and released %v", s.press.Head, s.released)
	}
}

func TestATightPaceHoldsAPacketWithRoomUnlessAPublisherWaits(t *testing.T) {
	for _, awaited := range []bool{false, true} {
		s := newShop(t)
		s.awaited = awaited
		s.admit(tightPace/2, 1)
		if s.run(fillPatience); (s.press.Released == 1) != awaited {
			t.Errorf("awaited: %v, and released: %v", awaited, s.released)
		}
		if s.run(time.Millisecond); s.press.Released != 1 {
			t.Error("it is held for good")
		}
	}
}

func TestAFailedSyncReleasesNothingAndIsTriedAgain(t *testing.T) {
	s := newShop(t)
	s.Folder.SetFault(func(vfs.Op, string) error { return syscall.ENOSPC })
	s.admit(ample, 1)
	if s.run(3 * diskRetry); len(s.released) > 0 {
		t.Fatalf("it released %v", s.released)
	}
	s.Folder.SetFault(nil)
	if s.run(2 * diskRetry); s.press.Released != 1 {
		t.Fatal("it has given up")
	}
}

func TestASyncThatOutlastsTheTermReleasesNothing(t *testing.T) {
	s := newShop(t)
	s.admit(ample, 1)
	s.press.Stop()
	if s.run(time.Second); len(s.released) > 0 {
		t.Fatalf("it released %v", s.released)
	}
}

type noPages struct{}

func (noPages) Wanted() bool                                                         { return false }
func (noPages) Packet(time.Duration, *packet.Packer, uint64, uint64, float64) []byte { return nil }
func (noPages) Ended(uint64, packet.Record)                                          {}

func TestOneTurnPacksOnlySoManyShortUpdates(t *testing.T) {
	const updates = 100_000
	s := newShop(t)
	s.waiting = slices.Repeat([]int{1}, updates)
	for turn := 0; s.counter < updates; turn++ {
		before := s.counter
		if s.press.Admit(s.Now, MostUnrecorded, ample); s.counter > before+10_000 || turn == 100 {
			t.Fatalf("turn %d packed %d updates", turn, s.counter-before)
		}
		s.run(time.Second)
	}
}
