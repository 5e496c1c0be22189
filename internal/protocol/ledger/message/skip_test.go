package message

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"
)

func FuzzAMarkOfAnyReleaseReadsAsItWasWritten(f *testing.F) {
	f.Add(uint64(mostPackets), uint64(1<<32+7), uint32(mostSkip+1))
	f.Add(uint64(9), uint64(0), uint32(5))
	f.Fuzz(func(t *testing.T, packets, updates uint64, skip uint32) {
		packets, updates = packets&mostPackets, updates%mostUpdates
		for _, want := range []struct {
			tail          []byte
			skip, updates uint64
		}{
			{},
			{binary.BigEndian.AppendUint32(nil, skip), uint64(skip), 0},
			{MarkTail(uint64(skip), updates), min(uint64(skip), mostSkip), updates},
		} {
			mark, tail, ok := Decode[Mark](append(Encode(Mark{Packets: packets}, want.tail), make([]byte, ed25519.SignatureSize)...))
			if count, _ := MarkUpdates(tail); !ok || mark.Packets != packets || MarkSkip(tail) != want.skip || count != want.updates {
				t.Errorf("%d packets with the tail %x read as %d with %x", packets, want.tail, mark.Packets, tail)
			}
		}
	})
}
