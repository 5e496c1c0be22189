// Package store keeps a node's numbered packets and its small durable values on a disk.
//
// A segment file covers a fixed range of packet numbers, and each packet has a fixed slot in it:
//
//	CRC-32C (4) | length + 1 (2) | packet | zeros up to the longest packet
//
// So there is no index, a hole is a slot that was never written, and a repair overwrites in place.
// The CRC starts from the site and the packet's number, so a slot is valid nowhere else. Once all of
// a segment's slots are synced it is sealed: the file grows by one byte, and Open does not read it.
package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
	"strings"

	"tidecast/internal/base/vfs"
)

const (
	slotHeader    = 6
	segmentSuffix = ".seg"
	// numberLimit bounds packet numbers, so that sums of them cannot wrap.
	numberLimit = 1 << 62
	// scanBytes is how much a scan reads at a time.
	scanBytes = 256 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// layout says where packets lie in a folder and how they are checked.
type layout struct {
	site           [16]byte
	siteSum        uint32
	maxPacket      int
	segmentPackets uint64
}

func newLayout(site [16]byte, maxPacket int, segmentPackets uint64) (layout, error) {
	if maxPacket < 1 || maxPacket >= 1<<16-1 || segmentPackets == 0 || segmentPackets > 1<<20 || segmentPackets%chunkPackets != 0 {
		return layout{}, fmt.Errorf("a log cannot hold packets of %d bytes in segments of %d", maxPacket, segmentPackets)
	}
	return layout{site, crc32.Checksum(site[:], castagnoli), maxPacket, segmentPackets}, nil
}

func (y *layout) slotSize() int { return slotHeader + y.maxPacket }

// bytes is the room that so many slots take.
func (y *layout) bytes(slots uint64) int64 { return int64(slots) * int64(y.slotSize()) }

func (y *layout) sealedSize() int64 { return y.bytes(y.segmentPackets) + 1 }

// segment is the range of the file that packet n belongs in.
func (y *layout) segment(n uint64) Span {
	first := n - n%y.segmentPackets
	return Span{first, first + y.segmentPackets}
}

func (y *layout) offset(n uint64) int64 { return y.bytes(n % y.segmentPackets) }

// name is the file that packet n belongs in.
func (y *layout) name(n uint64) string {
	const zeros = "000000000000"
	first := strconv.AppendUint(make([]byte, 0, 20), y.segment(n).From, 10)
	return zeros[min(len(first), len(zeros)):] + string(first) + segmentSuffix
}

// segments lists the segments that have files. Other files in the folder are not the log's.
func (y *layout) segments(folder vfs.FS) ([]Span, error) {
	names, err := folder.List()
	var found []Span
	for _, name := range names {
		first, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 62)
		if err == nil && y.name(first) == name {
			found = append(found, y.segment(first))
		}
	}
	return found, err
}

func (y *layout) sum(n uint64, covered []byte) uint32 {
	return crc32.Update(y.siteSum^uint32(n)^uint32(n>>32), castagnoli, covered)
}

func (y *layout) encode(slot []byte, n uint64, packet []byte) {
	binary.LittleEndian.PutUint16(slot[4:], uint16(len(packet)+1))
	end := slotHeader + copy(slot[slotHeader:], packet)
	clear(slot[end:])
	// The slot is seldom in the cache, so reading the copy would wait for memory.
	binary.LittleEndian.PutUint32(slot, crc32.Update(y.sum(n, slot[4:slotHeader]), castagnoli, packet))
}

// content is the packet in a slot that is known to be good.
func content(slot []byte) []byte {
	return slot[slotHeader : slotHeader+int(binary.LittleEndian.Uint16(slot[4:]))-1]
}

// valid reports whether a slot holds packet n whole.
func (y *layout) valid(slot []byte, n uint64) bool {
	length := int(binary.LittleEndian.Uint16(slot[4:])) - 1
	return length >= 0 && length <= y.maxPacket && binary.LittleEndian.Uint32(slot) == y.sum(n, slot[4:slotHeader+length])
}

// readSlots fills slots from packet n's onward. What is past the end of the file, or cannot be
// read, comes back as zeros, which no packet encodes to.
func (y *layout) readSlots(file vfs.File, n uint64, slots []byte) error {
	got, err := file.ReadAt(slots, y.offset(n))
	clear(slots[got:])
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// scan calls visit with each slot of a range within one segment, or why it cannot be read. It stops at visit's first error.
func (y *layout) scan(file vfs.File, within Span, visit func(n uint64, slot []byte, unread error) error) error {
	size := y.slotSize()
	buffer := takeBuffer(max(scanBytes, size))
	defer buffers.Put(buffer)
	for n := within.From; n < within.To; {
		slots := (*buffer)[:y.bytes(min(within.To-n, uint64(len(*buffer)/size)))]
		singly := len(slots) == size || y.readSlots(file, n, slots) != nil
		for ; len(slots) > 0; slots, n = slots[size:], n+1 {
			var unread error
			if singly { // one bad sector must not cost its neighbours, so each slot gets a try of its own
				unread = y.readSlots(file, n, slots[:size])
			}
			if err := visit(n, slots[:size], unread); err != nil {
				return err
			}
		}
	}
	return nil
}

func isBlank(slot []byte) bool { return bytes.Count(slot, []byte{0}) == len(slot) }

// findings is what the disk gave for a range of slots. One that is in none of the sets could not be read, because of err.
type findings struct {
	good, garbled, blank Spans
	err                  error
	end                  uint64 // of what was tried
}

// inspect reads a range within one segment, as far as the first slowError.
func (y *layout) inspect(file vfs.File, within Span) (f findings) {
	_ = y.scan(file, within, func(n uint64, slot []byte, unread error) error { // fails only if this does
		f.end = n + 1
		switch one := (Span{n, n + 1}); {
		case isSlow(unread):
			f.err = unread
			return unread
		case unread != nil:
			f.err = unread
		case y.valid(slot, n):
			f.good.Add(one)
		case isBlank(slot):
			f.blank.Add(one)
		default:
			f.garbled.Add(one)
		}
		return nil
	})
	return f
}
