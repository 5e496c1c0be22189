package digests

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

type atOnce struct{}

func (atOnce) Run(work func() error, done store.Done) { done(0, work()) }

const runPackets = 8

func open(disk vfs.FS) *Book { return Open(disk, atOnce{}, func() uint64 { return packet.BlockSize }) }

// written has a log write three segments of signed packets, in jobs that end inside runs.
func written() (disk *vfs.Sim, packets [][]byte) {
	packer, digest := packet.NewPacker(64, packet.Term{Count: 1}), packet.NewDigest([16]byte{})
	for n := range uint64(3 * packet.BlockSize) {
		packer.Start(n, n)
		packer.Add(packet.Record{Counter: n + 1}, 0, false)
		if packets = append(packets, packer.Append(nil)); len(packets)%runPackets == 0 {
			digest.SignRun(packets[len(packets)-runPackets:], ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		}
	}
	disk = vfs.NewSim(1)
	book, n := open(disk), uint64(0)
	for job := range slices.Chunk(packets, 13) {
		book.Written(func(yield func(uint64, []byte) bool) {
			for _, raw := range job {
				yield(n, raw)
				n++
			}
		})
	}
	return disk, packets
}

func listed(book *Book, packets [][]byte) (numbers store.Spans) {
	for n, raw := range packets {
		for range book.Listing(uint64(n), raw) {
			numbers.Add(store.Span{From: uint64(n), To: uint64(n) + 1})
		}
	}
	return numbers
}

func TestDamageToAFileCostsOnlyTheRunsThatItTouches(t *testing.T) {
	disk, packets := written()
	file, err := disk.Open(nameOf(64), false)
	if err == nil {
		_, err = file.WriteAt(make([]byte, 100), 500) // a record has 262 bytes
	}
	if got := listed(open(disk), packets); err != nil || !slices.Equal(got, store.Spans{{From: 0, To: 72}, {From: 88, To: 192}}) {
		t.Errorf("it lists %v, %v", got, err)
	}
}

func TestDigestsGoOnlyWithTheirSegment(t *testing.T) {
	disk, packets := written()
	open(disk).Sweep(func(segment store.Span) bool { return segment.From != packet.BlockSize })
	if got := listed(open(disk), packets); !slices.Equal(got, store.Spans{{From: 0, To: 64}, {From: 128, To: 192}}) {
		t.Errorf("it lists %v", got)
	}
}

func TestDigestsAreAsDurableAsTheirPackets(t *testing.T) {
	_, packets := written()
	disk := vfs.NewSim(1)
	open(disk).Written(func(yield func(uint64, []byte) bool) {
		for n, raw := range packets[:runPackets] {
			yield(uint64(n), raw)
		}
	})
	if got := listed(open(disk.Synced()), packets); !slices.Equal(got, store.Spans{{To: runPackets}}) {
		t.Errorf("a power cut would leave those of %v", got)
	}
}

func FuzzParseRecords(f *testing.F) {
	_, packets := written()
	d, _ := packet.DigestsOf(func(n uint64) []byte { return packets[n] }, 0)
	f.Add(appendRecord(nil, d)[:100])
	f.Fuzz(func(t *testing.T, torn []byte) {
		if !slices.ContainsFunc(parseRecords(appendRecord(torn, d)), func(got packet.Digests) bool { return got.Lists(3, packets[3]) }) {
			t.Fatal("it hides the record that follows")
		}
	})
}
