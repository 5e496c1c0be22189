package cot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// protobufHeader begins a datagram of version 1 of the TAK protocol. The field numbers below are from its .proto files.
const protobufHeader = "\xbf\x01\xbf"

// splitFrame cuts a stream of that version, in which each message has the header's first byte and its length before it.
// It gives only the start of one that is too long.
func (s *splitter) splitFrame(data []byte, atEOF bool) (advance int, frame []byte, _ error) {
	skipped := int(min(s.owed, uint64(len(data))))
	if s.owed, data = s.owed-uint64(skipped), data[skipped:]; len(data) == 0 {
		return skipped, nil, nil
	}
	length, size := binary.Uvarint(data[1:])
	head := 1 + size
	switch {
	case data[0] != protobufHeader[0] || size < 0 || bytes.HasPrefix(data, []byte(protobufHeader)): // nothing tells where the next begins
		return 0, nil, ErrNotXML
	case size > 0 && length > LongestEvent:
		s.owed, data = length, data[:head]
	case size > 0 && head+int(length) <= len(data):
		data = data[:head+int(length)]
	case !atEOF:
		s.pending = len(data)
		return skipped, nil, nil
	}
	s.begun = true
	return skipped + len(data), data, nil
}

func parseFrame(frame []byte, yield func(Event, error) bool) bool {
	length, size := binary.Uvarint(frame[1:])
	text, err := fromProtobuf(frame[1+size:])
	switch {
	case length > LongestEvent:
		return yield(Event{}, ErrTooLong)
	case err != nil || size == 0 || int(length) != len(frame)-1-size:
		return yield(Event{}, errDamaged)
	}
	return len(text) == 0 || yield(Parse(text))
}

var errDamaged = errors.New("it is damaged TAK protobuf")

// message is a protobuf message's fields by number. One that is absent reads as zero.
type message struct {
	numbers map[protowire.Number]uint64
	texts   map[protowire.Number][]byte
	damaged *bool // shared with the messages inside it
}

func readMessage(data []byte, damaged *bool) message {
	m := message{map[protowire.Number]uint64{}, map[protowire.Number][]byte{}, damaged}
	for len(data) > 0 {
		field, kind, length := protowire.ConsumeField(data)
		if length < 0 {
			*damaged = true
			break
		}
		_, _, tagLength := protowire.ConsumeTag(data)
		switch value := data[tagLength:length]; kind {
		case protowire.VarintType:
			m.numbers[field], _ = protowire.ConsumeVarint(value)
		case protowire.Fixed64Type:
			m.numbers[field], _ = protowire.ConsumeFixed64(value)
		case protowire.BytesType:
			m.texts[field], _ = protowire.ConsumeBytes(value)
		}
		data = data[length:]
	}
	return m
}

func (m message) inner(field protowire.Number) message { return readMessage(m.texts[field], m.damaged) }
func (m message) text(field protowire.Number) string   { return string(m.texts[field]) }
func (m message) whole(field protowire.Number) string {
	return strconv.FormatUint(m.numbers[field], 10)
}

func (m message) double(field protowire.Number) string {
	return strconv.FormatFloat(math.Float64frombits(m.numbers[field]), 'f', -1, 64)
}

func (m message) time(field protowire.Number) string {
	return formatTime(time.UnixMilli(int64(m.numbers[field])))
}

// detailFields are the elements that have a message of their own, from field 2 on. Their attributes count from 1.
var detailFields = []struct {
	name       string
	attributes []string
	value      func(message, protowire.Number) string
}{
	{"contact", []string{"endpoint", "callsign"}, message.text},
	{"__group", []string{"name", "role"}, message.text},
	{"precisionlocation", []string{"geopointsrc", "altsrc"}, message.text},
	{"status", []string{"battery"}, message.whole},
	{"takv", []string{"device", "platform", "os", "version"}, message.text},
	{"track", []string{"speed", "course"}, message.double},
}

// fromProtobuf returns a TakMessage's event as XML, or nothing if it only announces its sender.
func fromProtobuf(data []byte) ([]byte, error) {
	var out bytes.Buffer
	var damaged bool
	if tak := readMessage(data, &damaged); len(tak.texts[2]) > 0 {
		writeEvent(&out, tak.inner(2))
	}
	if damaged {
		return nil, errDamaged
	}
	return out.Bytes(), nil
}

func writeEvent(out *bytes.Buffer, e message) {
	event := newTag("event", "version", "2.0", "uid", e.text(5), "type", e.text(1), "how", e.text(9), "time", e.time(6), "start", e.time(7), "stale", e.time(8))
	for i, name := range []string{"access", "qos", "opex"} {
		if value := e.text(protowire.Number(2 + i)); value != "" {
			event.set(name, value)
		}
	}
	event.write(out, ">")
	newTag("point", "lat", e.double(10), "lon", e.double(11), "hae", e.double(12), "ce", e.double(13), "le", e.double(14)).write(out, "/><detail>")
	detail := e.inner(15)
	for i, element := range detailFields {
		field := protowire.Number(2 + i)
		if _, present := detail.texts[field]; !present {
			continue
		}
		t, values := newTag(element.name), detail.inner(field)
		for j, name := range element.attributes {
			if value := element.value(values, protowire.Number(1+j)); value != "" {
				t.set(name, value)
			}
		}
		t.write(out, "/>")
	}
	out.WriteString(detail.text(1) + "</detail>" + end)
}
