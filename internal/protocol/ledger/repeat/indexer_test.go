package repeat

import (
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

const logPackets = 4 * packet.BlockSize

var gauge = packet.Publisher{'g'}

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
	log, packer := open(), packet.NewPacker(packet.Capacity, packet.Term{Count: 1, Nonce: 1})
	for n := first; n < logPackets; n++ {
		packer.Start(n, n)
		packer.Add(packet.Record{Publisher: gauge, Counter: n + 1, Body: []byte("2.4 m")}, 0, false)
		log.Put(0, n, packer.Append(nil))
	}
	log.Sync(0, func(time.Duration, error) {})
	unreleased := func() (store.Span, bool) { return store.Span{}, false }
	return NewIndexer(Node{Folder: vfs.NewSim(2), Disk: atOnce{}, Log: open(), Unreleased: unreleased}), folder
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
		if blocks, inHole, ok := x.Search(0, gauge, n+1, 0, nil); !ok || inHole || len(blocks) != 1 || blocks[0] != n/packet.BlockSize {
			t.Fatalf("update %d is looked for in blocks %v", n+1, blocks)
		}
	}
}

func TestOnlyThePublishersCountersBeforeTheEndOfAHoleAreInIt(t *testing.T) {
	const first = 2 * packet.BlockSize
	x, _ := spareWith(t, first)
	x.ReadUpTo(0, logPackets)
	for counter := uint64(1); counter <= logPackets+1; counter++ {
		if _, inHole, _ := x.Search(0, gauge, counter, 0, nil); inHole != (counter <= first) {
			t.Fatalf("update %d is in the hole: %v", counter, inHole)
		}
	}
	if _, inHole, _ := x.Search(0, gauge, 1, first, nil); inHole {
		t.Error("a hole before the fork counts against a stranded update")
	}
}
