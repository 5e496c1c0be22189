package bridge

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/cespare/xxhash/v2"
)

// A bridge's files are runs of records:
//
//	length (4) | hash of the content (8) | CRC of those (4) | content | CRC of the content (4)
//
// A CRC finds a flipped bit, and the hash proves the mending. The hash also covers the file's name, so that
// a reader who has lost its place takes no message's body for a record.
const (
	crcSize    = 4
	recordHead = 4 + 8 + crcSize
)

func hashIn(file string, content []byte) uint64 {
	return xxhash.Sum64(content) ^ xxhash.Sum64String(file)
}

func AppendRecord(out []byte, file string, content []byte) []byte {
	start := len(out)
	out = binary.LittleEndian.AppendUint32(out, uint32(len(content)))
	out = binary.LittleEndian.AppendUint64(out, hashIn(file, content))
	out = binary.LittleEndian.AppendUint32(out, crc32.ChecksumIEEE(out[start:]))
	return binary.LittleEndian.AppendUint32(append(out, content...), crc32.ChecksumIEEE(content))
}

// mended returns what comes before the CRC that ends checked, with any one flipped bit put right. It is nil after worse damage.
func mended(checked []byte) []byte {
	data := checked[:len(checked)-crcSize]
	difference := crc32.ChecksumIEEE(data) ^ binary.LittleEndian.Uint32(checked[len(data):])
	if difference&(difference-1) == 0 { // none, or in the CRC itself
		return data
	}
	for bit, effect := 8*len(data)-1, uint32(1); bit >= 0; bit-- {
		if effect = effect>>1 ^ crc32.IEEE*(effect&1); effect == difference {
			data = bytes.Clone(data)
			data[bit/8] ^= 1 << (bit % 8)
			return data
		}
	}
	return nil
}

// FirstRecord returns the content of the record that data starts with, or nil, and the record's size.
func FirstRecord(file string, data []byte) (content []byte, size int) {
	if len(data) <= recordHead+crcSize {
		return nil, 0
	}
	head := mended(data[:recordHead])
	if head == nil || uint64(binary.LittleEndian.Uint32(head)) > uint64(len(data)-recordHead-crcSize) {
		return nil, 0
	}
	size = recordHead + int(binary.LittleEndian.Uint32(head)) + crcSize
	if content = mended(data[recordHead:size]); len(content) == 0 || hashIn(file, content) != binary.LittleEndian.Uint64(head[4:]) {
		return nil, 0
	}
	return content, size
}

// extent is where a record lies in its file.
type extent struct{ offset, size int }

// Records yields each record of a file with its content, and each stretch that is no record with nil.
func Records(file string, data []byte) iter.Seq2[extent, []byte] {
	return func(yield func(extent, []byte) bool) {
		end := 0 // of the last record
		for at := 0; at < len(data); {
			content, size := FirstRecord(file, data[at:])
			if content == nil {
				at++
				continue
			}
			if at > end && !yield(extent{end, at - end}, nil) || !yield(extent{at, size}, content) {
				return
			}
			at += size
			end = at
		}
		if end < len(data) {
			yield(extent{end, len(data) - end}, nil)
		}
	}
}
