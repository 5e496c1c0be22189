package store

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
)

// These are the layouts that lost, cut down to their I/O. journal/fixed-slots.md has the results.

// alternative is one file of records, found by arithmetic or by an index in memory.
type alternative struct {
	file    vfs.File
	slotted bool
	offsets []int64 // of each record, and of the end
	buffer  []byte
}

func (a *alternative) appendSynced(body []byte, count int) error {
	start := a.offsets[len(a.offsets)-1]
	a.buffer = a.buffer[:0]
	for range count {
		a.buffer = binary.LittleEndian.AppendUint32(a.buffer, crc32.Checksum(body, castagnoli))
		a.buffer = append(binary.LittleEndian.AppendUint16(a.buffer, uint16(len(body))), body...)
		if a.slotted {
			a.buffer = append(a.buffer, make([]byte, packet.MaxSize-len(body))...)
		}
		a.offsets = append(a.offsets, start+int64(len(a.buffer)))
	}
	if _, err := a.file.WriteAt(a.buffer, start); err != nil {
		return err
	}
	return a.file.Sync()
}

func BenchmarkAlternatives(b *testing.B) {
	const batches, batch = 2700, 6 // one segment
	body := make([]byte, packet.Capacity+40)
	for _, name := range []string{"slots", "slots-zero-filled", "append-only"} {
		fill := func(b *testing.B) *alternative {
			file, err := tempFolder(b).Open("log", true)
			must(b, err)
			b.Cleanup(func() { must(b, file.Close()) })
			a := &alternative{file: file, slotted: name != "append-only", offsets: []int64{0}}
			if name == "slots-zero-filled" {
				_, err := file.WriteAt(make([]byte, batches*batch*(slotHeader+packet.MaxSize)), 0)
				must(b, err)
			}
			for range batches {
				must(b, a.appendSynced(body, batch))
			}
			return a
		}
		b.Run(name+"/sync", func(b *testing.B) {
			var a *alternative
			for b.Loop() {
				a = fill(b)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batches), "ns/sync")
			b.ReportMetric(float64(a.offsets[1]), "bytes/packet")
		})
		b.Run(name+"/read", func(b *testing.B) {
			a := fill(b)
			for b.Loop() {
				n := rand.IntN(batches * batch)
				record := a.buffer[:a.offsets[n+1]-a.offsets[n]]
				_, err := a.file.ReadAt(record, a.offsets[n])
				if err != nil || crc32.Checksum(record[slotHeader:][:len(body)], castagnoli) != binary.LittleEndian.Uint32(record) {
					b.Fatalf("record %d is wrong: %v", n, err)
				}
			}
		})
	}
}
