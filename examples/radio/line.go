package main

import (
	"bufio"
	"encoding/binary"
	"io"

	"tidecast"
)

// A message on a line is: kind u8 | length u16 | body.
type kind byte

const (
	kindBeacon kind = iota
	kindDial
	kindAccept
	kindDrop
	kindFrame
)

// queuedFrames is the line's queue. The node measures the rate and keeps it short by itself.
const queuedFrames = 64

// line is one byte stream, with a queue in front so that the node's loop never waits for it.
type line struct {
	stream io.ReadWriteCloser
	queue  chan []byte
}

func newLine(stream io.ReadWriteCloser) *line {
	return &line{stream, make(chan []byte, 2*queuedFrames)}
}

// say may lose a frame or a beacon. A line too stuck to take anything else is given up.
func (l *line) say(k kind, body []byte) {
	if (k == kindFrame || k == kindBeacon) && len(l.queue) >= queuedFrames {
		return
	}
	select {
	case l.queue <- append(binary.BigEndian.AppendUint16([]byte{byte(k)}, uint16(len(body))), body...):
	default:
		_ = l.stream.Close() // read ends, and reports the loss
	}
}

func (l *line) write() {
	for message := range l.queue {
		_, _ = l.stream.Write(message) // read notices a broken stream
	}
}

// read hands over messages until the stream ends or makes no sense.
func (l *line) read(hear func(k kind, body []byte)) {
	in, header, body := bufio.NewReader(l.stream), make([]byte, 3), make([]byte, tidecast.MaxFrame)
	for {
		if _, err := io.ReadFull(in, header); err != nil {
			return
		}
		size := int(binary.BigEndian.Uint16(header[1:]))
		if size > len(body) {
			return
		}
		if _, err := io.ReadFull(in, body[:size]); err != nil {
			return
		}
		hear(kind(header[0]), body[:size])
	}
}

func (l *line) close() error {
	close(l.queue)
	return l.stream.Close()
}
