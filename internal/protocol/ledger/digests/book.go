// Package digests lets a node prove a packet though another under the same signature is lost. The signature is spread over
// its run of packets, so each node keeps a copy of it, with the packets' digests, in files of their own.
//
//	book.go    keeps the digests of all that the node's logs store
//	proved.go  spares it hashing packets that a check has just hashed
//	seeker.go  fetches those of packets that have come without the rest of their run
//
// The job that syncs some packets syncs their digests too. Only the packets beside a lost one depend on them, so a failure to write them is no trouble of the disk's.
package digests

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

const (
	// A file has the digests for one segment's packet numbers, in any history, so a branch takes its own with it at no cost.
	// It only grows. Each record is a CRC-32C and then a packet.Digests.
	fileName = "digests-%012d"
	crcSize  = 4
	// mostRead is how much of a file's end is read. That is a segment's digests in eight histories or more.
	mostRead = 8 << 20
	// mostAdded is how many of those that came from elsewhere stay in memory, in case the disk does not take them.
	mostAdded = 64
)

// PacketBytes is what the files take for each packet in runs of three. Only a stream that has hardly any but runs of two takes more, by 1% of its log.
const PacketBytes = 48

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Book is the digests in one node's folder.
type Book struct {
	folder         vfs.FS
	disk           store.Runner
	segmentPackets func() uint64

	mu    sync.Mutex       // is never held while the disk is used
	sizes map[uint64]int64 // of the files, by their first packets

	proved proved

	// unsigned has the latest packets whose runs a job has left unfinished. Only the disk's jobs use it.
	unsigned map[uint64][]byte

	// Only the loop uses these. read is what the file of readSegment had when it was readSize long.
	added, read []packet.Digests
	readSegment uint64
	readSize    int64
	removing    bool
}

// Open finds a folder's files, and reads none.
func Open(folder vfs.FS, disk store.Runner, segmentPackets func() uint64) *Book {
	b := &Book{folder: folder, disk: disk, segmentPackets: segmentPackets, sizes: map[uint64]int64{}, unsigned: map[uint64][]byte{}}
	names, _ := folder.List() // the log will not open either
	for _, name := range names {
		var segment uint64
		if _, err := fmt.Sscanf(name, fileName, &segment); err == nil && name == nameOf(segment) {
			b.sizes[segment] = 0
			b.use(segment, vfs.OpenToRead, func(vfs.File, int64) error { return nil })
		}
	}
	return b
}

func nameOf(segment uint64) string { return fmt.Sprintf(fileName, segment) }

func (b *Book) segmentOf(n uint64) uint64 { return n - n%b.segmentPackets() }

func openToWrite(folder vfs.FS, name string) (vfs.File, error) { return folder.Open(name, true) }

// use opens a segment's file for some work, notes its size, and reports whether all of that worked.
func (b *Book) use(segment uint64, open func(vfs.FS, string) (vfs.File, error), work func(file vfs.File, size int64) error) bool {
	file, err := open(b.folder, nameOf(segment))
	if err != nil {
		return false
	}
	size, err := file.Size()
	if err == nil {
		b.noteSize(segment, size)
		err = work(file, size)
	}
	return errors.Join(err, file.Close()) == nil
}

func (b *Book) noteSize(segment uint64, size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sizes[segment] = size
}

func (b *Book) files() map[uint64]int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.sizes)
}

// Bytes is the room that the files take.
func (b *Book) Bytes() (sum int64) {
	for _, size := range b.files() {
		sum += size
	}
	return sum
}

// Written is a log's store.Config.Written.
func (b *Book) Written(packets iter.Seq2[uint64, []byte]) {
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	records := (*buffer)[:0]
	var segment, end uint64
	latest := make([][]byte, 0, packet.MaxRun) // the packets just before end, which seldom need a place in unsigned
	for n, raw := range packets {
		if b.segmentOf(n) != segment {
			b.write(segment, records)
			segment, records = b.segmentOf(n), records[:0]
		}
		if n != end {
			latest = b.setAside(latest, end)
		}
		if latest, end = append(latest, raw), n+1; packet.IsSigned(raw) {
			records, latest = b.appendRun(records, latest, n), latest[:0]
		}
	}
	b.setAside(latest, end)
	b.write(segment, records)
	if *buffer = records; len(b.unsigned) > packet.BlockSize {
		clear(b.unsigned)
	}
	for n, raw := range b.unsigned {
		b.unsigned[n] = bytes.Clone(raw)
	}
}

// setAside moves the packets before end to unsigned, and returns their list emptied.
func (b *Book) setAside(latest [][]byte, end uint64) [][]byte {
	for i, raw := range latest {
		b.unsigned[end-uint64(len(latest)-i)] = raw
	}
	return latest[:0]
}

// recordBuffers serves every book in the process.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// appendRun appends the record of the run that ends with packet last. A packet that is signed by itself needs none.
func (b *Book) appendRun(records []byte, latest [][]byte, last uint64) []byte {
	run := func(n uint64) []byte {
		if back := last - n; back < uint64(len(latest)) {
			return latest[len(latest)-1-int(back)]
		}
		return b.unsigned[n]
	}
	d, whole := b.proved.take(last)
	if !whole || !d.SignedAlike(run) {
		d, whole = packet.DigestsOf(run, last)
	}
	if whole && d.Len() > 1 {
		records = appendRecord(records, d)
	}
	for n := last; len(b.unsigned) > 0 && run(n) != nil; n-- {
		delete(b.unsigned, n)
	}
	return records
}

func appendRecord(to []byte, d packet.Digests) []byte {
	at := len(to)
	to = d.Append(append(to, make([]byte, crcSize)...))
	binary.LittleEndian.PutUint32(to[at:], crc32.Checksum(to[at+crcSize:], castagnoli))
	return to
}

// write appends records durably.
func (b *Book) write(segment uint64, records []byte) {
	if len(records) == 0 {
		return
	}
	b.use(segment, openToWrite, func(file vfs.File, size int64) error {
		written, err := file.WriteAt(records, size)
		if b.noteSize(segment, size+int64(written)); size == 0 {
			err = errors.Join(err, b.folder.SyncDir())
		}
		return errors.Join(err, file.Sync())
	})
}

// Add keeps digests that have come from elsewhere, and have proved a packet.
func (b *Book) Add(d packet.Digests) {
	b.added = append(b.added[max(len(b.added)+1-mostAdded, 0):], d)
	b.disk.Run(func() error { b.write(b.segmentOf(d.First), appendRecord(nil, d)); return nil }, func(time.Duration, error) {})
}

// Listing yields the digests that list raw as packet n. It may read the disk, and checks no signature.
func (b *Book) Listing(n uint64, raw []byte) iter.Seq[packet.Digests] {
	b.load(b.segmentOf(n))
	return func(yield func(packet.Digests) bool) {
		for _, list := range [][]packet.Digests{b.added, b.read} {
			for _, d := range list {
				if d.Lists(n, raw) && !yield(d) {
					return
				}
			}
		}
	}
}

func (b *Book) load(segment uint64) {
	size, exists := b.files()[segment]
	if segment == b.readSegment && size == b.readSize && size > 0 {
		return
	}
	if b.read, b.readSegment, b.readSize = nil, segment, size; !exists {
		return
	}
	b.use(segment, vfs.OpenToRead, func(file vfs.File, size int64) error {
		data := make([]byte, min(size, mostRead))
		got, err := file.ReadAt(data, size-int64(len(data)))
		b.read = parseRecords(data[:got])
		return err
	})
}

// parseRecords steps over damage, and over what a power cut has torn, a byte at a time.
func parseRecords(data []byte) (all []packet.Digests) {
	for len(data) > crcSize {
		d, rest, ok := packet.ParseDigests(data[crcSize:])
		if ok && binary.LittleEndian.Uint32(data) == crc32.Checksum(data[crcSize:len(data)-len(rest)], castagnoli) {
			all, data = append(all, d), rest
		} else {
			data = data[1:]
		}
	}
	return all
}

// Sweep forgets what has been read, and deletes the files of segments of which the node has nothing left.
func (b *Book) Sweep(held func(segment store.Span) bool) {
	b.read, b.readSize = nil, 0
	spent := slices.DeleteFunc(slices.Sorted(maps.Keys(b.files())), func(first uint64) bool {
		return held(store.Span{From: first, To: first + b.segmentPackets()})
	})
	if len(spent) > 0 && !b.removing {
		b.removing = true
		b.disk.Run(func() error { b.remove(spent); return nil }, func(time.Duration, error) { b.removing = false })
	}
}

func (b *Book) remove(segments []uint64) {
	for _, segment := range segments {
		if err := b.folder.Remove(nameOf(segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return // the next sweep tries again
		}
		b.mu.Lock()
		delete(b.sizes, segment)
		b.mu.Unlock()
	}
}
