package cot

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"iter"
	"regexp"
	"time"
)

var (
	startTag = regexp.MustCompile(`<event[\s/>]`)
	// lastTag ends an event: its end tag, or the start tag of a ping that has no content.
	lastTag = regexp.MustCompile(`</event\s*>|<event\s[^<>]*["']t-x-c-t["'][^<>]*/>`)
	// otherProtocol begins a request from a web page, which could slip events in behind its headers, or TLS.
	otherProtocol = regexp.MustCompile(`^([A-Z]{3,7} /|\x16\x03)`)
)

// Read yields each event of a stream or a datagram, or the reason why one is left out. A faulty
// event costs only itself. It ends with the input, or with ErrNotXML at the start of another protocol.
func Read(input io.Reader) iter.Seq2[Event, error] { return new(Stream).Read(input) }

// Stream is Read for an input that needs to know where events end.
type Stream struct{ splitter }

// Pending is for the input, as it is asked for more. It counts the last bytes that it has given, which are yet to make an event.
func (s *Stream) Pending() (bytes int, isKnown bool) { return s.pending, s.begun }

func (s *Stream) Read(input io.Reader) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		pieces := bufio.NewScanner(fromUTF16(input))
		pieces.Buffer(nil, LongestEvent+4*MaxEvent)
		timed := func(e Event, err error) bool {
			e.Began = s.began
			return yield(e, err)
		}
		parse := parsePiece
		for pieces.Split(s.split); pieces.Scan(); s.began = (time.Time{}) {
			if s.isProtobuf {
				parse = parseFrame
			}
			if !parse(pieces.Bytes(), timed) {
				return
			}
		}
		if errors.Is(pieces.Err(), ErrNotXML) {
			yield(Event{}, ErrNotXML)
		}
	}
}

// ReadDatagram is Read for a datagram, which may also be in the protobuf form that ATAK sends to a group.
func ReadDatagram(datagram []byte) iter.Seq2[Event, error] {
	message, isProtobuf := bytes.CutPrefix(datagram, []byte(protobufHeader))
	if !isProtobuf {
		return Read(bytes.NewReader(datagram))
	}
	text, err := fromProtobuf(message)
	if err != nil {
		return func(yield func(Event, error) bool) { yield(Event{}, err) }
	}
	return Read(bytes.NewReader(text))
}

// parsePiece reads text that ends where an event does. Rubbish, or an event that was cut short, may come first.
func parsePiece(piece []byte, yield func(Event, error) bool) bool {
	event, err := Parse(piece)
	if err == nil {
		return yield(event, nil)
	}
	starts := startTag.FindAllIndex(piece, -1)
	if len(starts) == 0 {
		return yield(Event{}, err)
	}
	last := starts[len(starts)-1][0]
	before := piece[:last]
	if before = before[len(prologue.Find(before)):]; len(before) > 0 {
		if _, err := Parse(before); !yield(Event{}, cmp.Or(err, errNotOne)) {
			return false
		}
	}
	return yield(Parse(piece[last:]))
}

// splitter cuts a stream after each event.
type splitter struct {
	begun    bool
	searched int // bytes of the input that hold no end of an event
	// began is when the piece's last start tag had come, or zero if that was with its end.
	began time.Time
	// looked is the bytes that have been searched for one.
	looked  int
	pending int
	// isProtobuf says that the stream has frames in place of XML, and owed is the rest of one that is too long.
	isProtobuf bool
	owed       uint64
}

func (s *splitter) noteStart(data []byte, end []int) {
	if end != nil {
		data = data[:s.searched+end[1]]
	}
	if from := max(min(s.looked, len(data))-len("<event"), 0); startTag.Match(data[from:]) {
		if s.began = (time.Time{}); end == nil {
			s.began = time.Now()
		}
	}
	s.looked = len(data)
}

func (s *splitter) split(data []byte, atEOF bool) (advance int, piece []byte, err error) {
	if s.pending = 0; !s.begun && otherProtocol.Match(data) {
		return 0, nil, ErrNotXML
	} else if s.isProtobuf = s.isProtobuf || !s.begun && len(data) > 0 && data[0] == protobufHeader[0]; s.isProtobuf {
		return s.splitFrame(data, atEOF)
	}
	found := lastTag.FindIndex(data[s.searched:])
	s.noteStart(data, found)
	if found != nil {
		advance = s.searched + found[1]
	} else if atEOF {
		advance = len(data)
	} else if len(data) > LongestEvent+2*MaxEvent {
		advance = len(data) - len("<event")
		if starts := startTag.FindAllIndex(data[2*MaxEvent:], -1); starts != nil { // the last may begin a sound event
			advance = 2*MaxEvent + starts[len(starts)-1][0]
		}
	} else {
		s.searched = max(s.searched+max(bytes.LastIndexByte(data[s.searched:], '<'), 0), len(data)-MaxEvent) // no last tag is longer
		s.pending = len(bytes.TrimLeft(data, padding))
		return 0, nil, nil
	}
	s.begun, s.searched, s.looked = true, 0, 0
	if piece = bytes.Trim(data[:advance], padding); len(piece) == 0 {
		piece = nil
	}
	return advance, piece, nil
}
