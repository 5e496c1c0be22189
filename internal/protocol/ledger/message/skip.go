package message

import (
	"encoding/binary"
	"math"
)

// MarkTail is the tail of a Mark. It says that no urgent update ends in the last so many packets that the mark covers.
func MarkTail(skip uint64) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(min(skip, math.MaxUint32)))
}

// MarkSkip reads that. A mark of an earlier release has no tail, and a skip of zero is always true.
func MarkSkip(tail []byte) uint64 {
	if len(tail) < 4 {
		return 0
	}
	return uint64(binary.BigEndian.Uint32(tail))
}
