package repeat

import (
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

const logPackets = 4 * packet.BlockSize

var gauge, term = packet.Publisher{'g'}, packet.Term{Count: 1, Nonce: 1}

func reading(counter uint64) packet.Record {
	return packet.Record{Publisher: gauge, Counter: counter, Body: []byte("2.4 m")}
}

// crowdedFolder opens no files while the process has too many.
type crowdedFolder struct {
	vfs.FS
	crowded bool
}

func (f *crowdedFolder) Open(name string, create bool) (vfs.File, error) {
	if f.crowded {
		return nil, syscall.EMFILE
	}
	return f.FS.Open(name, create)
}

// spareWith returns the indexer of a log whose packet n holds update n+1, from packet first on.
func spareWith(t *testing.T, first uint64) (*Indexer, *crowdedFolder) {
	folder := &crowdedFolder{FS: vfs.NewSim(1)}
	open := func() *store.Log {
		log, err := store.Open(0, store.Config{FS: folder, Disk: atOnce{}, MaxPacket: packet.Capacity + packet.MaxOverhead})
		if err != nil {
			t.Fatal(err)
		}
		return log
	}
	log, packer := open(), packet.NewPacker(packet.Capacity, term)
	for n := first; n < logPackets; n++ {
		packer.Start(n, n)
		packer.Add(reading(n+1), 0, false)
		log.Put(0, n, packer.Append(nil))
	}
	log.Sync(0, func(time.Duration, error) {})
	var terms lineage.Tree
	terms.Add(message.Opening{Term: term})
	x := NewIndexer(Node{Folder: vfs.NewSim(2), Disk: atOnce{}, Log: open()})
	x.Enter(terms.Newest(), &terms)
	return x, folder
}

func TestPacketsThatCannotBeOpenedJustNowAreNotPassedOver(t *testing.T) {
	x, folder := spareWith(t, 0)
	if folder.crowded = true; x.ReadUpTo(0, logPackets) {
		t.Error("it claims to have read the log")
	}
	if folder.crowded = false; !x.ReadUpTo(0, logPackets) {
		t.Fatal("it does not read the log")
	}
	for n := range uint64(logPackets) {
		if seq, s := x.FindUpdate(0, reading(n+1)); s != Present || seq != n+1 {
			t.Fatalf("update %d stands at %d, as number %d", n+1, s, seq)
		}
	}
}

func TestOnlyThePublishersCountersBeforeTheEndOfAHoleAreInIt(t *testing.T) {
	const first = 2 * packet.BlockSize
	x, _ := spareWith(t, first)
	x.ReadUpTo(0, logPackets)
	for counter := uint64(1); counter <= logPackets+1; counter++ {
		if inHole := x.FindCounter(0, gauge, counter) == Unreadable; inHole != (counter <= first) {
			t.Fatalf("update %d is in the hole: %v", counter, inHole)
		}
	}
	branch, stranded := packet.Term{Count: 2, Nonce: 2}, reading(1)
	x.terms.Add(message.Opening{Term: branch, Parent: term, First: logPackets, Before: logPackets})
	stranded.Recovered, stranded.Origin = true, packet.Origin{Term: branch, Seq: logPackets + 1}
	if _, s := x.FindUpdate(0, stranded); s != Absent {
		t.Error("a hole before the fork counts against a stranded update")
	}
}

func TestOnlyAnUpdateThatFollowsOneBeyondEveryHoleIsSurelyNew(t *testing.T) {
	x, _ := spareWith(t, 2*packet.BlockSize)
	x.extend(logPackets)
	x.ReadUpTo(0, logPackets)
	stranger := packet.Record{Publisher: packet.Publisher{'s'}, Counter: 1}
	for _, want := range []Standing{Untraced, Absent} {
		_, next := x.FindUpdate(0, reading(logPackets+1))
		if _, s := x.FindUpdate(0, stranger); s != want || next != Absent {
			t.Fatalf("a new key stands at %d, and a known one's next update at %d", s, next)
		}
		x.Forget(0)
	}
}

func TestAStrandedUpdateIsUntracedWhileAnUnreadHoleMayHoldIt(t *testing.T) {
	for name, origin := range map[string]packet.Origin{
		"first accepted in this history":   {Term: term, Seq: 5},
		"of a branch from before the hole": {Term: packet.Term{Count: 1, Nonce: 0}, Seq: 5},
	} {
		x, _ := spareWith(t, 2*packet.BlockSize)
		x.ReadUpTo(0, logPackets)
		for _, when := range []string{"at first", "once keys are forgotten"} {
			if _, s := x.FindUpdate(0, packet.Record{Publisher: packet.Publisher{'s'}, Counter: 1, Recovered: true, Origin: origin}); s != Untraced {
				t.Errorf("an update %s stands at %d %s", name, s, when)
			}
			x.Forget(0)
		}
	}
}

func TestABreakEndsWhenTheUpdateThatMadeItLeavesTheLog(t *testing.T) {
	const first = 2 * packet.BlockSize
	x, _ := spareWith(t, first)
	x.ReadUpTo(0, logPackets)
	x.node.Log.Withdraw(0, 0, logPackets)
	next := packet.Term{Count: 2, Nonce: 2}
	x.terms.Add(message.Opening{Term: next})
	x.Enter(x.terms.Newest(), x.terms)
	if _, s := x.FindUpdate(0, reading(1)); s != Absent {
		t.Fatalf("in an empty history the first update stands at %d", s)
	}
}

// A read that fails may take a bad disk very long, and the node does nothing else meanwhile.
func TestOneStepAsksAFailingDiskForLittle(t *testing.T) {
	x, folder := spareWith(t, 0)
	disk, reads := folder.FS.(*vfs.Sim), 0
	disk.SetFault(func(op vfs.Op, _ string) error {
		if op != vfs.OpRead {
			return nil
		}
		reads++
		return syscall.EIO
	})
	for steps, done := 0, false; !done; steps++ {
		reads = 0
		if done = x.ReadUpTo(0, logPackets); reads > 8 || steps > logPackets {
			t.Fatalf("step %d made %d reads that failed", steps, reads)
		}
	}
	if !x.Lacking() {
		t.Error("it takes the packets for read")
	}
}

// syncing is the tail of a post whose last block is signed, and on its way to the disk.
type syncing struct{ from uint64 }

func (s *syncing) Unreleased() store.Span { return store.Span{From: s.from, To: logPackets} }
func (*syncing) Unsigned(uint64) []byte   { return nil }
func (*syncing) Seal(uint64)              {}

func TestAnIndexThatIsLostWhileTheNewestPacketsCannotBeReadStillGetsThem(t *testing.T) {
	x, folder := spareWith(t, 0)
	tail := &syncing{logPackets - packet.BlockSize}
	x.Lead(tail)
	x.extend(tail.from)
	folder.crowded = true
	x.rereadIfLost(0, x.failed(ErrLost))
	folder.crowded = false
	x.Released(0, 0, tail.from, logPackets)
	tail.from = logPackets
	if _, s := x.FindUpdate(0, reading(logPackets)); s != Present {
		t.Errorf("a retry of the newest update stands at %d", s)
	}
}
