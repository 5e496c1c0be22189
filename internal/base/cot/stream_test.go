package cot

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/encoding/protowire"
)

func framed(message []byte) []byte {
	return append(binary.AppendUvarint([]byte{protobufHeader[0]}, uint64(len(message))), message...)
}

func framedEvent(uid string) []byte {
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	return framed(field(2, append(field(1, []byte("b-a-o-tbl")), field(5, []byte(uid))...)))
}

func TestAFaultyFrameOfProtobufCostsOnlyItself(t *testing.T) {
	stream := slices.Concat(framedEvent("first"), framed(nil), framed([]byte{0xff, 0xff}), framed(make([]byte, 2*LongestEvent)), framedEvent("second"), framedEvent("cut")[:9])
	for _, input := range []io.Reader{bytes.NewReader(stream), iotest.OneByteReader(bytes.NewReader(stream))} {
		var got []string
		for e, err := range Read(input) {
			if err != nil {
				e.UID = err.Error()
			}
			got = append(got, e.UID)
		}
		if want := []string{"first", errDamaged.Error(), ErrTooLong.Error(), "second", errDamaged.Error()}; !slices.Equal(got, want) {
			t.Errorf("it gave %q", got)
		}
	}
}

func FuzzAStreamOfProtobuf(f *testing.F) {
	f.Add(slices.Concat(framedEvent("first"), framed([]byte{1}), framedEvent("second")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		for e, err := range Read(bytes.NewReader(append([]byte{protobufHeader[0]}, stream...))) {
			if _, again := Parse(e.XML); err == nil && again != nil {
				t.Errorf("%q gave %s: %v", stream, e.XML, again)
			}
		}
	})
}
