package air

import (
	"encoding/binary"
	"errors"
	"time"

	"tidecast/internal/base/radio"
)

// Kind is what a message does.
type Kind uint8

// The kinds of message. Those after Silence are an end's reminders to itself.
const (
	Frame   Kind = iota
	Group        // a frame for a whole cell
	Ask          // for a link
	Accept       // an Ask
	Refuse       // an Ask
	Drop         // the sender has let go
	Silence      // the sender has died, which the receiver's node is not told
	connect      // the link's connect time has passed
	expire       // the dial has waited long enough
	fail         // a dial or an acceptance could not start
)

// Message passes from one end to another, or from an end to itself.
type Message struct {
	At       time.Duration // when it arrives
	From, To int32
	Kind     Kind
	// Each end has its own number for a link, so that dials which cross need no tie-break.
	FromLink, ToLink uint64
	Up               time.Duration // in Ask and Accept: when the link may carry its first frame
	Frame            []byte
}

// HeaderSize is the length of an encoded message less its frame.
const HeaderSize = 8 + 4 + 4 + 1 + 8 + 8 + 8

// Append encodes the message for another box.
func (m *Message) Append(into []byte) []byte {
	order := binary.LittleEndian
	into = order.AppendUint64(into, uint64(m.At))
	into = order.AppendUint32(into, uint32(m.From))
	into = order.AppendUint32(into, uint32(m.To))
	into = append(into, byte(m.Kind))
	into = order.AppendUint64(into, m.FromLink)
	into = order.AppendUint64(into, m.ToLink)
	into = order.AppendUint64(into, uint64(m.Up))
	return append(into, m.Frame...)
}

// Decode reads one message that takes up all of data, to which its Frame points. The caller checks
// that From and To are nodes of its run.
func Decode(data []byte) (Message, error) {
	if len(data) < HeaderSize || len(data) > HeaderSize+radio.MaxFrame || Kind(data[16]) > Silence {
		return Message{}, errors.New("not a message of the air")
	}
	order := binary.LittleEndian
	return Message{
		At:       time.Duration(order.Uint64(data)),
		From:     int32(order.Uint32(data[8:])),
		To:       int32(order.Uint32(data[12:])),
		Kind:     Kind(data[16]),
		FromLink: order.Uint64(data[17:]),
		ToLink:   order.Uint64(data[25:]),
		Up:       time.Duration(order.Uint64(data[33:])),
		Frame:    data[HeaderSize:],
	}, nil
}
