package apiwire

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"io"
	"time"

	"tidecast"
	"tidecast/internal/base/packet"
)

const (
	// ResumeHeader gives a reader of the latest updates a cursor from which to go on, until it has had one.
	// It is "latest" where the node cannot place the reader yet.
	ResumeHeader = "Tidecast-Resume"
	// PlaceHeader, in a request for a binary format, asks for that cursor as a record once there is one.
	// It is no parameter, since a node of an earlier release would refuse that.
	PlaceHeader = "Tidecast-Place"
	// LabelsHeader asks for labels in the same way. A reader that does not know of them would take them for a part of the update.
	LabelsHeader = "Tidecast-Labels"
	// NoticesHeader asks for the error that ends the answer as a record, and for the place of a filtered reader as that moves.
	NoticesHeader = "Tidecast-Notices"
	// MemberHeader, in an answer, has the number of the node that gives it.
	MemberHeader = "Tidecast-Member"
)

// Framed3 is the binary format of deliveries.
const Framed3 Format = "framed3"

// A delivery is: flags u8 | site [16] | place | origin, if flagged | time, if flagged | frame. A place, and
// an origin, is: term u32 | nonce u64 | seq u64. A time is an i64 of milliseconds since 1970.
const (
	placeSize      = 4 + 8 + 8
	timeSize       = 8
	deliveryHeader = 1 + 16 + placeSize
	recoveredFlag  = 1
	originFlag     = 2
	urgentFlag     = 4
	timeFlag       = 8
	// labelFlag says that the frame starts with the update's label.
	labelFlag = 16
	// partFlag marks a part of a file, for a reader that knows of labels.
	partFlag = 32
	// placeFlag marks a record that ends with its place, and holds no update.
	placeFlag = 64
	// Heartbeat is a byte by itself between deliveries.
	Heartbeat = 128
	// So are these, which go only to a reader of urgent updates that has asked for them.
	caughtUpByte, fetchingByte = 129, 130
	// problemByte is followed by a frame that holds a Problem, and ends the answer.
	problemByte = 131
)

// AppendDelivery appends one delivery in the Framed3 format.
func AppendDelivery(out []byte, u tidecast.Update) []byte {
	return appendDelivery(out, u, nil, u.Attributed())
}

func appendDelivery(out []byte, u tidecast.Update, prefix, body []byte) []byte {
	flags := len(out)
	out = appendPlace(append(append(out, 0), u.Cursor.Site[:]...), u.Cursor)
	if u.Recovered {
		out[flags] |= recoveredFlag
	}
	if u.Origin != (tidecast.Cursor{}) {
		out[flags] |= originFlag
		out = appendPlace(out, u.Origin)
	}
	if u.Urgent {
		out[flags] |= urgentFlag
	}
	if !u.Time.IsZero() {
		out[flags] |= timeFlag
		out = binary.BigEndian.AppendUint64(out, uint64(u.Time.UnixMilli()))
	}
	return append(append(binary.BigEndian.AppendUint32(out, uint32(len(prefix)+len(body))), prefix...), body...)
}

// AppendLabelledDelivery is AppendDelivery for a reader that has sent LabelsHeader.
func AppendLabelledDelivery(out []byte, u tidecast.Update) []byte {
	label := packet.Label{Subject: u.Subject, Removes: u.Removes, Expires: u.Expires, Stamp: u.Stamp, Sender: u.Sender, CallSign: u.CallSign, Sent: u.Sent, MayRepeat: u.MayRepeat, Passed: u.Passed, Signed: u.Signed, ToUnsure: u.ToUnsure, For: u.For}
	label.Name, label.Superseded, label.Unjudged, label.Again, label.To, label.ForOthers = u.Name, u.Superseded, u.Unjudged, u.Again, u.To, u.ForOthers
	var more byte
	if u.Part {
		more = partFlag
	}
	var prefix []byte
	if label != (packet.Label{}) {
		prefix, _ = label.Prefix(nil) // it came out of a packet
		more |= labelFlag
	}
	flags, out := len(out), appendDelivery(out, u, prefix, u.Body)
	out[flags] |= more
	return out
}

// AppendPlaced appends the record that tells a reader where it stands.
func AppendPlaced(out []byte, place tidecast.Cursor) []byte {
	return appendPlace(append(append(out, placeFlag), place.Site[:]...), place)
}

// AppendProblem appends the record that tells a reader why it gets no more.
func AppendProblem(out []byte, problem Problem) []byte {
	text, _ := json.Marshal(problem) // always encodes
	return AppendFrame(append(out, problemByte), text)
}

// AppendCaughtUp appends what tidecast.Reader.CaughtUp has heard.
func AppendCaughtUp(out []byte, caughtUp bool) []byte {
	if caughtUp {
		return append(out, caughtUpByte)
	}
	return append(out, fetchingByte)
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
	size := deliveryHeader
	if flags&originFlag != 0 {
		size += placeSize
	}
	if flags&timeFlag != 0 {
		size += timeSize
	}
	return size
}

func parseHeader(header []byte) tidecast.Update {
	flags, site := header[0], header[1:]
	u := tidecast.Update{
		Cursor: parsePlace(site, header[deliveryHeader-placeSize:]), Recovered: flags&recoveredFlag != 0, Urgent: flags&urgentFlag != 0, Part: flags&partFlag != 0,
	}
	if flags&originFlag != 0 {
		u.Origin = parsePlace(site, header[deliveryHeader:])
	}
	if flags&timeFlag != 0 {
		u.Time = time.UnixMilli(int64(binary.BigEndian.Uint64(header[len(header)-timeSize:]))).UTC()
	}
	return u
}

// DeliveryReader reads deliveries in batches.
type DeliveryReader struct {
	// Placed, if set, hears of a record that AppendPlaced made. An error ends Next.
	Placed func(tidecast.Cursor) error
	// CaughtUp, if set, hears of a record that AppendCaughtUp made.
	CaughtUp func(bool)

	source  *bufio.Reader
	updates []tidecast.Update
	bodies  []byte
}

// NewDeliveryReader reads from r.
func NewDeliveryReader(r io.Reader) *DeliveryReader {
	return &DeliveryReader{source: bufio.NewReaderSize(r, 128<<10)}
}

// Next waits for one delivery, and adds those that have already arrived whole. They are valid until its next call.
// The error of a record that AppendProblem made is the node's own.
func (d *DeliveryReader) Next() ([]tidecast.Update, error) {
	d.updates, d.bodies = d.updates[:0], d.bodies[:0]
	for len(d.updates) == 0 || d.wholeBuffered() {
		flags, err := d.source.Peek(1)
		if err != nil {
			return nil, err
		}
		if flags[0] == problemByte {
			return nil, d.readProblem()
		} else if flags[0] >= Heartbeat {
			if flags[0] != Heartbeat && d.CaughtUp != nil {
				d.CaughtUp(flags[0] == caughtUpByte)
			}
			_, _ = d.source.Discard(1) // it is buffered
			continue
		}
		header, err := d.source.Peek(headerSize(flags[0]))
		if err != nil {
			return nil, err
		}
		u, isPlace, labelled := parseHeader(header), header[0] == placeFlag, header[0]&labelFlag != 0
		_, _ = d.source.Discard(len(header)) // they are buffered
		if isPlace {
			if err := d.placed(u.Cursor); err != nil {
				return nil, err
			}
			continue
		}
		if err := d.readBody(&u, labelled); err != nil {
			return nil, err
		}
		d.updates = append(d.updates, u)
	}
	return d.updates, nil
}

func (d *DeliveryReader) readBody(u *tidecast.Update, labelled bool) (err error) {
	start := len(d.bodies)
	if d.bodies, err = readFrame(d.source, d.bodies, labelled); err != nil {
		return err
	}
	l, body, err := packet.Record{Labelled: labelled, Body: d.bodies[start:len(d.bodies):len(d.bodies)]}.CutLabel()
	u.Body, u.Label, u.Sender, u.Sent, u.ForOthers, u.CallSign = body, tidecast.Label{Subject: l.Subject, Removes: l.Removes, Expires: l.Expires, Stamp: l.Stamp, To: l.To}, l.Sender, l.Sent, l.ForOthers, l.CallSign
	u.Name, u.Superseded, u.Unjudged, u.Again, u.MayRepeat, u.Passed, u.Signed, u.ToUnsure, u.For = l.Name, l.Superseded, l.Unjudged, l.Again, l.MayRepeat, l.Passed, l.Signed, l.ToUnsure, l.For
	return err
}

func (d *DeliveryReader) readProblem() error {
	_, _ = d.source.Discard(1) // it is buffered
	var problem Problem
	text, err := readFrame(d.source, nil, false)
	if err = cmp.Or(err, json.Unmarshal(text, &problem)); err != nil {
		return err
	}
	return problem.Native()
}

func (d *DeliveryReader) placed(place tidecast.Cursor) error {
	if d.Placed == nil {
		return nil
	}
	return d.Placed(place)
}

func (d *DeliveryReader) wholeBuffered() bool {
	buffered, _ := d.source.Peek(d.source.Buffered())
	if len(buffered) == 0 || buffered[0] >= Heartbeat || buffered[0] == placeFlag {
		return false
	}
	frame := buffered[min(headerSize(buffered[0]), len(buffered)):]
	return len(frame) >= 4 && uint32(len(frame)-4) >= binary.BigEndian.Uint32(frame)
}
