package mix

import (
	"encoding/binary"
	"math/bits"
)

// A packet's first byte is its flags. Those from templateFrom to templateTo are its term, time, skip, number and publisher.
const templateFrom, templateTo = 1, 40

// Template is the part of one packet's header that others near it mostly repeat. Where all of a mixture's packets
// have the template's byte, the mixture has that byte times the sum of its coefficients, which need not travel.
// It is a whole column, with zeros around that part, which takes one step to multiply.
type Template [column]byte

// TemplateOf takes the template from a packet.
func TemplateOf(packet []byte) (t Template) {
	copy(t[templateFrom:templateTo], packet[min(templateFrom, len(packet)):])
	return t
}

// flip adds to a payload what the template predicts of it, which in this field also takes that away.
// Both slices have room for a whole column, and the coefficients have zeros there.
func (t *Template) flip(payload, coefficients []byte) {
	all := (*[Size]byte)(coefficients[:Size])
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(all[8*i:]) }
	sum := word(0) ^ word(1) ^ word(2) ^ word(3) ^ word(4) ^ word(5) ^ word(6) ^ word(7)
	sum ^= sum >> 32
	sum ^= sum >> 16
	scale(payload[:column], t[:], byte(sum^sum>>8), true)
}

// appendPayload appends how many of its first and last bytes the template predicts, and the payload less
// those. It changes payload, which has zeros to templateTo if it is shorter.
func (t *Template) appendPayload(out, payload, coefficients []byte) []byte {
	if t == nil {
		return append(out, payload...)
	}
	payload = payload[:max(len(payload), templateTo)]
	t.flip(payload, coefficients)
	unpredicted := nonzero((*[templateTo]byte)(payload)) &^ below(templateFrom)
	to := max(bits.Len64(unpredicted), templateFrom)
	from := min(bits.TrailingZeros64(unpredicted), to)
	out = append(out, byte(from-templateFrom), byte(templateTo-to), payload[0])
	return append(append(out, payload[from:to]...), payload[templateTo:]...)
}

// nonzero has a bit for each byte that is not 0.
func nonzero(bytes *[templateTo]byte) (set uint64) {
	const gatherTops = 0x0002040810204081
	for i := 0; i < templateTo; i += 8 {
		set |= zeroTops(binary.LittleEndian.Uint64(bytes[i:])) * gatherTops >> 56 << i
	}
	return below(templateTo) &^ set
}

// readPayload fills a blank payload from what appendPayload made, and returns its length, or 0 if that is malformed.
func (t *Template) readPayload(payload, in, coefficients []byte) int {
	whole := 0 // where the bytes begin that travel as they are
	if t != nil {
		if len(in) < 2 {
			return 0
		}
		from := min(templateFrom+int(in[0]), templateTo)
		to := max(templateTo-int(in[1]), from)
		in = in[2+copy(payload[:templateFrom], in[2:]):]
		in, whole = in[copy(payload[from:to], in):], templateTo
		t.flip(payload, coefficients)
	}
	if whole+len(in) > len(payload) {
		return 0
	}
	return whole + copy(payload[whole:], in)
}
