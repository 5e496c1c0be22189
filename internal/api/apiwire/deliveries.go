package apiwire

import (
	"bufio"
	"encoding/binary"
	"io"

	"tidecast"
)

// A delivery in the Framed format is: flags u8 | site [16] | term u32 | nonce u64 | seq u64 | frame.
const (
	deliveryHeader = 1 + 16 + 4 + 8 + 8
	recoveredFlag  = 1
)

// AppendDelivery appends one delivery in the Framed format.
func AppendDelivery(out []byte, u tidecast.Update) []byte {
	var flags byte
	if u.Recovered {
		flags = recoveredFlag
	}
	out = append(append(out, flags), u.Cursor.Site[:]...)
	out = binary.BigEndian.AppendUint32(out, u.Cursor.Term.Count)
	out = binary.BigEndian.AppendUint64(out, u.Cursor.Term.Nonce)
	out = binary.BigEndian.AppendUint64(out, u.Cursor.Seq)
	return AppendFrame(out, u.Body)
}

// DeliveryReader reads Framed deliveries in batches.
type DeliveryReader struct {
	source  *bufio.Reader
	updates []tidecast.Update
	bodies  []byte
}

// NewDeliveryReader reads from r.
func NewDeliveryReader(r io.Reader) *DeliveryReader {
	return &DeliveryReader{source: bufio.NewReaderSize(r, 128<<10)}
}

// Next waits for one delivery, and adds those that have already arrived whole. They are valid until its next call.
func (d *DeliveryReader) Next() ([]tidecast.Update, error) {
	d.updates, d.bodies = d.updates[:0], d.bodies[:0]
	for len(d.updates) == 0 || d.wholeBuffered() {
		header, err := d.source.Peek(deliveryHeader)
		if err != nil {
			return nil, err
		}
		u := tidecast.Update{Recovered: header[0]&recoveredFlag != 0}
		copy(u.Cursor.Site[:], header[1:])
		u.Cursor.Term.Count = binary.BigEndian.Uint32(header[17:])
		u.Cursor.Term.Nonce = binary.BigEndian.Uint64(header[21:])
		u.Cursor.Seq = binary.BigEndian.Uint64(header[29:])
		_, _ = d.source.Discard(deliveryHeader) // they are buffered
		start := len(d.bodies)
		if d.bodies, err = readFrame(d.source, d.bodies); err != nil {
			return nil, err
		}
		u.Body = d.bodies[start:len(d.bodies):len(d.bodies)]
		d.updates = append(d.updates, u)
	}
	return d.updates, nil
}

func (d *DeliveryReader) wholeBuffered() bool {
	buffered, _ := d.source.Peek(d.source.Buffered())
	const headers = deliveryHeader + 4
	return len(buffered) >= headers && uint32(len(buffered)-headers) >= binary.BigEndian.Uint32(buffered[deliveryHeader:])
}
