package mqtt

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"
)

// arrival is one copy of a message, as a broker sends it. The library would hold all of a video in memory, and keep
// only one subscription identifier, so this packet is read here.
type arrival struct {
	topic    string
	qos      byte
	again    bool // the broker may have sent it before
	retained bool // its sender has asked the broker to keep it
	packetID uint16
	ids      []int  // of the subscriptions for which it comes
	payload  []byte // nil if it is too long for a file
	size     int    // of the payload
	hash     uint64 // of the topic and the payload
	// isFile says that it is too long for an update.
	isFile bool
	// draft names the file that has a payload which is too long, if there was room.
	draft string
	// skips is as in a bookmark.
	skips uint64
	// isUnprompted says that it came while no confirmation was on its way, and so had not been waiting for one.
	isUnprompted bool
}

var errMalformed = errors.New("it sent a malformed message")

// readArrival gives keep any payload that is too long for a file, to read as much of as it likes.
func readArrival(input *bufio.Reader, keep func(payload io.Reader, size int) (draft string)) (*arrival, error) {
	flags, _ := input.ReadByte() // the caller has seen it
	length, err := binary.ReadUvarint(input)
	if err != nil {
		return nil, err
	}
	a, r := &arrival{qos: flags >> 1 & 3, again: flags&8 != 0, retained: flags&1 != 0}, &fieldReader{input: input, left: int(length & (1<<28 - 1))}
	if a.topic = string(r.take(r.short())); a.qos > 0 {
		a.packetID = uint16(r.short())
	}
	a.readProperties(r)
	hash := xxhash.New()
	if a.size, a.isFile = r.left, !fitsAnUpdate(a.topic, r.left); a.size <= largestFile {
		a.payload = r.take(a.size)
		_, _ = hash.Write(a.payload) // it cannot fail
	} else if r.err == nil {
		rest := &io.LimitedReader{R: input, N: int64(a.size)}
		a.draft = keep(io.TeeReader(rest, hash), a.size)
		_, r.err = io.CopyN(hash, rest, rest.N)
	}
	a.hash = xxhash.Sum64String(a.topic) ^ hash.Sum64()<<1
	return a, r.err
}

func (a *arrival) readProperties(r *fieldReader) {
	size := r.varint()
	for end := r.left - size; r.err == nil && r.left > end; {
		switch r.varint() {
		case int(packets.PropSubscriptionIdentifier):
			a.ids = append(a.ids, r.varint())
		case int(packets.PropPayloadFormat):
			r.take(1)
		case int(packets.PropTopicAlias):
			r.take(2)
		case int(packets.PropMessageExpiry):
			r.take(4)
		case int(packets.PropUser):
			r.take(r.short())
			r.take(r.short())
		case int(packets.PropContentType), int(packets.PropResponseTopic), int(packets.PropCorrelationData):
			r.take(r.short())
		default:
			r.err = cmp.Or(r.err, errMalformed)
		}
	}
}

// fieldReader reads the rest of a packet. After an error it gives zeros.
type fieldReader struct {
	input *bufio.Reader
	left  int
	err   error
}

func (r *fieldReader) take(size int) []byte {
	field := make([]byte, size)
	if r.left -= size; r.left < 0 {
		r.left, r.err = 0, cmp.Or(r.err, errMalformed)
	} else if r.err == nil {
		_, r.err = io.ReadFull(r.input, field)
	}
	return field
}

func (r *fieldReader) short() int { return int(binary.BigEndian.Uint16(r.take(2))) }

func (r *fieldReader) varint() (value int) {
	for shift := 0; shift < 28; shift += 7 {
		digit := r.take(1)[0]
		if value |= int(digit&127) << shift; digit < 128 {
			break
		}
	}
	return value
}
