// Package compress shrinks a stream of updates into sections of an exact size, one for each packet.
//
// It is LZ77 with an adaptive range coder, as LZMA is. It differs from the libraries' codecs in what packets need:
// an encoder stops when its section is full, a section ends for one byte and keeps all that was learnt,
// and its contexts suit short records with the same fields. journal/compressing-blocks.md compares them.
//
// All but parse.go and sniff.go is a stored format, which docs/design/packets.md describes.
package compress

import "errors"

// endPrice is the most that the end of a piece can cost.
const endPrice = chanceBits * priceOfBit

// LeastRoom is how much a section must have to spare for Add to be called.
const LeastRoom = 8

// stream is the state that both ends keep alike.
type stream struct {
	coder
	place   place
	history []byte
}

// Reset starts a stream, and must come before any other call.
func (s *stream) Reset() {
	s.reset()
	s.place, s.history, s.lessons = firstPlace, append(s.history[:0], preamble[:]...), s.lessons[:0]
}

// Encoder writes a stream of up to 8 MB as sections, each of which holds some pieces.
type Encoder struct {
	stream
	parser parser
}

// Reset starts a stream and its first section, and must come before any other call.
func (e *Encoder) Reset() {
	e.stream.Reset()
	e.parser.restart()
	e.StartSection()
}

// StartSection ends one section and begins the next.
func (e *Encoder) StartSection() { e.encoder.reset() }

// Len is the length of the section so far.
func (e *Encoder) Len() int { return len(e.encoder.out) + 1 }

// AppendSection appends the section so far. More may still be added to it.
func (e *Encoder) AppendSection(to []byte) []byte { return e.encoder.appendTo(to) }

// Add writes as much of data as keeps the section within limit bytes, as one piece, and returns how much that was.
func (e *Encoder) Add(data []byte, limit int) (taken int) {
	for fits := true; fits && taken < len(data); {
		at := len(e.history)
		text := append(e.history, data[taken:min(len(data), taken+window)]...)
		for _, t := range e.parser.parse(&e.coder, e.place, text, at) {
			if fits = e.fits(text[:at], t, limit); !fits {
				e.parser.forget(text, at)
				break
			}
			e.write(text, at, t)
			at, taken = at+int(t.length), taken+int(t.length)
		}
		e.history = text[:at]
	}
	e.write(e.history, len(e.history), token{kind: endOfPiece})
	return taken
}

// fits reports whether the section has room for t, and then for the end of the piece.
func (e *Encoder) fits(history []byte, t token, limit int) bool {
	const longestToken = 24
	room := limit - e.Len()
	return room > longestToken || int((e.priceOf(&e.place, history, t)+endPrice+priceOfBit)/priceOfByte) < room
}

func (e *Encoder) write(text []byte, at int, t token) {
	e.mode = encoding
	e.token(&e.place, text[:at], t)
	e.learnToken()
	e.place.pass(t, text[:at+int(t.length)])
}

// ErrDamaged means that a section is not one that an Encoder wrote next, or expands past its limit.
var ErrDamaged = errors.New("damaged compressed data")

// Decoder reads a stream's sections in order, and keeps what they held.
type Decoder struct {
	stream
	ends []int32 // of each piece, in history
}

// Reset starts a stream, and must come before any other call. It is the only way on after an error.
func (d *Decoder) Reset() {
	d.stream.Reset()
	d.mode, d.ends = decoding, append(d.ends[:0], int32(len(d.history)))
}

// Pieces counts the pieces so far.
func (d *Decoder) Pieces() int { return len(d.ends) - 1 }

// Size is their length in all.
func (d *Decoder) Size() int { return len(d.history) - len(preamble) }

// Piece returns one of them, which lasts until Reset and must not be changed.
func (d *Decoder) Piece(i int) []byte { return d.history[d.ends[i]:d.ends[i+1]] }

// Expand reads the next section, which holds that many pieces, of at most limit bytes in all.
func (d *Decoder) Expand(section []byte, pieces, limit int) error {
	d.decoder.reset(section)
	for limit += len(d.history); pieces > 0; {
		t := d.token(&d.place, d.history, token{})
		d.learnToken()
		switch {
		case t.kind == endOfPiece:
			d.ends, pieces = append(d.ends, int32(len(d.history))), pieces-1
		case t.length == 0 || int(t.length) > limit-len(d.history) || int(t.distance) > len(d.history):
			return ErrDamaged
		case t.distance == 0:
			d.history = append(d.history, t.value)
		default:
			// A copy may overlap itself, and then doubles at each step.
			source := len(d.history) - int(t.distance)
			for end := len(d.history) + int(t.length); len(d.history) < end; {
				d.history = append(d.history, d.history[source:min(len(d.history), source+end-len(d.history))]...)
			}
		}
		d.place.pass(t, d.history)
	}
	return nil
}
