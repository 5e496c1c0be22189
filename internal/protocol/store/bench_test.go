package store

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
)

var (
	logPackets = flag.Uint64("packets", 100_000, "how many packets BenchmarkLongLog writes")
	logSlot    = flag.Int("size", packet.MaxSize, "the length of each")
)

func fullSizeRig(b *testing.B, folder vfs.FS, size int) *rig {
	r := &rig{t: b, config: Config{FS: folder, Site: testSite, MaxPacket: size}}
	r.reopen()
	return r
}

func tempFolder(b *testing.B) vfs.FS {
	folder, err := vfs.OpenFolder(b.TempDir())
	must(b, err)
	b.Cleanup(func() { must(b, folder.Close()) })
	return folder
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkLongLog writes a log to the real disk, then times a start and reads.
func BenchmarkLongLog(b *testing.B) {
	r := fullSizeRig(b, tempFolder(b), *logSlot)
	body, began := make([]byte, *logSlot), time.Now()
	for n := range *logPackets {
		body[0] = byte(n)
		r.Put(0, n, body)
		r.drain()
	}
	must(b, r.sync())
	b.Logf("wrote %d packets at %.0f a second", *logPackets, float64(*logPackets)/time.Since(began).Seconds())
	b.Run("open", func(b *testing.B) {
		r.reopen()
		r.Log = nil
		before := liveHeap()
		for b.Loop() {
			r.reopen()
		}
		b.ReportMetric(liveHeap()-before, "heap-bytes")
		equal(b, "the first missing packet", r.Missing(0), *logPackets)
	})
	read := func(b *testing.B, pick func(last uint64) uint64) {
		for n := pick(0); b.Loop(); n = pick(n) {
			if body = r.Read(n, body[:0]); body[0] != byte(n) {
				b.Fatalf("packet %d is wrong", n)
			}
		}
	}
	b.Run("random", func(b *testing.B) { read(b, func(uint64) uint64 { return rand.Uint64N(*logPackets) }) })
	b.Run("in-order", func(b *testing.B) { read(b, func(n uint64) uint64 { return (n + 1) % *logPackets }) })
	must(b, r.Close())
}

// BenchmarkPromptSync is the post's path: a few packets, and a wait for the real disk.
func BenchmarkPromptSync(b *testing.B) {
	r := fullSizeRig(b, tempFolder(b), packet.MaxSize)
	body := make([]byte, packet.MaxSize)
	for b.Loop() {
		for range 6 {
			r.Put(0, r.End(), body)
		}
		must(b, r.sync())
	}
}

func BenchmarkValue(b *testing.B) {
	q := &queue{}
	v, _, err := OpenValue(tempFolder(b), q, "marks")
	must(b, err)
	for b.Loop() {
		v.Set(make([]byte, 100), func(_ time.Duration, err error) { must(b, err) })
		q.drain()
	}
}

// BenchmarkSimulatedTablets gives 800 simulated disks 60 s of a stand-in stream at 300 a second.
func BenchmarkSimulatedTablets(b *testing.B) {
	const tablets, seconds, rate, size = 800, 60, 300, 16 + packet.MaxOverhead
	body := make([]byte, size)
	var rigs []*rig
	for b.Loop() {
		rigs = nil
		for range tablets {
			rigs = append(rigs, fullSizeRig(b, vfs.NewSim(1), size))
		}
		for range seconds {
			for _, r := range rigs {
				for range rate {
					r.Put(r.now, r.End(), body)
				}
				r.wait(time.Second)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*tablets*seconds*rate), "ns/packet")
	b.ReportMetric(liveHeap()/tablets, "heap-bytes/tablet")
	runtime.KeepAlive(rigs)
}
