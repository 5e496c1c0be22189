package table

import (
	"encoding/binary"
	"strings"
)

// Values of one kind differ in little but their digits. So a table keeps an early entry of each kind as a model, and of the others
// only how they differ from it. journal/state-in-the-log.md has the figures.

const (
	// Each of so many kinds gets a new model when its count of entries has grown by renewal, in case the last was not typical.
	kinds, generations, renewal = 32, 8, 16
	longestModel, leastCopy     = 1024, 4
	hashBits                    = 10
	// Most copies go on where the last left off, or within nearby bytes, since a number has more or fewer digits. The rest are far.
	nearby, far, moves = 3, 2*nearby + 1, far + 1
)

// packed is an entry as a table keeps it: its subject's length in two bytes, the subject, and then uvarints for its deadline, its length and its model.
// Steps follow. Each has a count of bytes with a move, those bytes, the length of a copy from the model, and its place if the move is far.
type packed string

// key is enough to search by.
func key(subject string) packed {
	return packed(string(binary.BigEndian.AppendUint16(make([]byte, 0, 2), uint16(len(subject)))) + subject)
}

func (p packed) subject() string { return string(p[2 : 2+int(p[0])<<8+int(p[1])]) }

func (p packed) head() (deadline int64, length int, rest steps) {
	rest = steps(p[2+len(p.subject()):])
	deadline, length = int64(rest.number()), int(rest.number())
	return deadline, length, rest
}

func (p packed) deadline() int64 {
	deadline, _, _ := p.head()
	return deadline
}

func (p packed) weight() int {
	if p == "" {
		return 0
	}
	_, length, _ := p.head()
	return weightOf(length)
}

type steps string

func (s *steps) number() (n uint64) {
	for shift := 0; ; shift += 7 {
		next := s.take(1)[0]
		if n |= uint64(next&0x7f) << shift; next < 0x80 {
			return n
		}
	}
}

func (s *steps) take(count uint64) (taken string) {
	taken, *s = string((*s)[:count]), (*s)[count:]
	return taken
}

// models are each set once, before any entry names them, so views may share them.
type models struct {
	all    [kinds * generations]*model
	counts [kinds]uint64
}

type model struct {
	text   string
	places [1 << hashBits]uint16 // by the hash of the leastCopy bytes there
}

func newModel(e Entry) *model {
	m := &model{text: strings.Clone(string(e[:min(len(e), longestModel)]))}
	for at := len(m.text) - leastCopy; at >= 0; at-- {
		m.places[hashOfStart(m.text[at:])] = uint16(at)
	}
	return m
}

func hashOfStart(text string) uint32 {
	return binary.LittleEndian.Uint32([]byte(text[:leastCopy])) * 0x9E3779B1 >> (32 - hashBits)
}

// kindOf goes by how a subject starts.
func kindOf(subject string) (kind int) {
	for _, letter := range subject {
		if letter == '/' || '0' <= letter && letter <= '9' {
			break
		}
		kind = (kind*5 + int(letter)) % kinds
	}
	return kind
}

func (ms *models) choose(e Entry) int {
	kind := kindOf(e.Subject())
	chosen := kind * generations
	ms.counts[kind]++
	for count := ms.counts[kind]; count >= renewal && (chosen+1)%generations != 0; count /= renewal {
		chosen++
	}
	if ms.all[chosen] == nil {
		ms.all[chosen] = newModel(e)
	}
	return chosen
}

func (ms *models) pack(e Entry) packed {
	const usualLength = 256
	chosen, subject := ms.choose(e), e.Subject()
	to := append(binary.BigEndian.AppendUint16(make([]byte, 0, usualLength), uint16(len(subject))), subject...)
	to = appendNumbers(binary.AppendUvarint(to, uint64(e.deadline())), len(e), chosen)
	return packed(ms.all[chosen].appendSteps(to, string(e)))
}

func (m *model) appendSteps(to []byte, text string) []byte {
	done, shift := 0, 0 // of the last copy's place in the model from that in text
	for at := 0; at+leastCopy <= min(len(text), 2*longestModel); {
		from := min(at+shift, len(m.text))
		length := commonStart(m.text[from:], text[at:])
		if length < leastCopy {
			from = int(m.places[hashOfStart(text[at:])])
			length = commonStart(m.text[from:], text[at:])
		}
		if length < leastCopy {
			at++
			continue
		}
		to = appendStep(to, text[done:at], length, from, at+shift)
		done, at, shift = at+length, at+length, from-at
	}
	if done < len(text) {
		to = appendStep(to, text[done:], 0, 0, len(text)+shift)
	}
	return to
}

func appendStep(to []byte, own string, length, from, expected int) []byte {
	if move := from - expected + nearby; 0 <= move && move < far {
		return appendNumbers(append(appendNumbers(to, len(own)*moves+move), own...), length)
	}
	return appendNumbers(append(appendNumbers(to, len(own)*moves+far), own...), length, from)
}

func appendNumbers(to []byte, numbers ...int) []byte {
	for _, n := range numbers {
		to = binary.AppendUvarint(to, uint64(n))
	}
	return to
}

func commonStart(a, b string) (length int) {
	const word = 8
	for length+word <= min(len(a), len(b)) && a[length:length+word] == b[length:length+word] {
		length += word
	}
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}

func (ms *models) unpack(p packed) Entry {
	if p == "" {
		return ""
	}
	_, length, rest := p.head()
	m := ms.all[rest.number()]
	var e strings.Builder
	e.Grow(length)
	for from := uint64(0); rest != ""; {
		step := rest.number()
		e.WriteString(rest.take(step / moves))
		count := rest.number()
		if from += step/moves + step%moves - nearby; step%moves == far {
			from = rest.number()
		}
		e.WriteString(m.text[from : from+count])
		from += count
	}
	return Entry(e.String())
}
