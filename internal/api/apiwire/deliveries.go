package apiwire

import (
	"bufio"
	"encoding/binary"
	"io"

	"tidecast"
)

// Framed2 is the Framed format of deliveries with two additions, which a reader of Framed would misread.
const Framed2 Format = "framed2"

// A delivery is: flags u8 | site [16] | place | origin, if flagged | frame. A place, and an origin, is:
// term u32 | nonce u64 | seq u64.
const (
	placeSize      = 4 + 8 + 8
	deliveryHeader = 1 + 16 + placeSize
	recoveredFlag  = 1
	originFlag     = 2 // only in Framed2
	// Heartbeat is a byte by itself between deliveries, only in Framed2.
	Heartbeat = 128
)

// AppendDelivery appends one delivery in the Framed format.
func AppendDelivery(out []byte, u tidecast.Update) []byte {
	u.Origin = tidecast.Cursor{}
	return AppendDelivery2(out, u)
}

// AppendDelivery2 appends one delivery in the Framed2 format.
func AppendDelivery2(out []byte, u tidecast.Update) []byte {
	flags := len(out)
	out = appendPlace(append(append(out, 0), u.Cursor.Site[:]...), u.Cursor)
	if u.Recovered {
		out[flags] |= recoveredFlag
	}
	if u.Origin != (tidecast.Cursor{}) {
		out[flags] |= originFlag
		out = appendPlace(out, u.Origin)
	}
	return AppendFrame(out, u.Body)
}

func appendPlace(out []byte, c tidecast.Cursor) []byte {
	out = binary.BigEndian.AppendUint32(out, c.Term.Count)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, c.Term.Nonce), c.Seq)
}

func parsePlace(site, place []byte) (c tidecast.Cursor) {
	copy(c.Site[:], site)
	c.Term.Count, c.Term.Nonce = binary.BigEndian.Uint32(place), binary.BigEndian.Uint64(place[4:])
	c.Seq = binary.BigEndian.Uint64(place[12:])
	return c
}

func headerSize(flags byte) int {
	if flags&originFlag != 0 {
		return deliveryHeader + placeSize
	}
	return deliveryHeader
}

// DeliveryReader reads Framed or Framed2 deliveries in batches.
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
		flags, err := d.source.Peek(1)
		if err != nil {
			return nil, err
		}
		if flags[0] == Heartbeat {
			_, _ = d.source.Discard(1) // it is buffered
			continue
		}
		header, err := d.source.Peek(headerSize(flags[0]))
		if err != nil {
			return nil, err
		}
		u := tidecast.Update{Recovered: header[0]&recoveredFlag != 0, Cursor: parsePlace(header[1:], header[deliveryHeader-placeSize:])}
		if len(header) > deliveryHeader {
			u.Origin = parsePlace(header[1:], header[deliveryHeader:])
		}
		_, _ = d.source.Discard(len(header)) // they are buffered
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
	if len(buffered) == 0 || buffered[0] == Heartbeat {
		return false
	}
	frame := buffered[min(headerSize(buffered[0]), len(buffered)):]
	return len(frame) >= 4 && uint32(len(frame)-4) >= binary.BigEndian.Uint32(frame)
}
