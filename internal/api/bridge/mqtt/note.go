package mqtt

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"regexp"
	"strings"

	"tidecast/internal/api/bridge"
)

// A session's handover is kept at the broker as small notes: a summary in JSON, and pages. A page is a run of one
// publisher's offers: a pageHead, the publisher's name, and for each offer
//
//	its place, less the last one's (varint) | the same of its turn, doubled, plus 1 if it has a mark (varint) | check (4) | any mark (8)
//
// One that is accepted has only its place and its check.

const (
	summaryName, pagePrefix = "summary", "p"
	// notesFormat is that of summaries and records. The fourth release's have no number.
	notesFormat = 2
	// largestEntry is the most that an offer adds to a page.
	largestEntry = 2*binary.MaxVarintLen64 + 4 + 8
)

// note is a name and its content. One without content is deleted.
type note struct {
	name    string
	content []byte
}

type summary struct {
	Format int `json:"format"`
	// By names the folder whose bridge had the session last. Its bits are inverted until that one has resumed.
	By uint64 `json:"by"`
	// Head is the place of the first delivery that the broker may still have. The first that it has is less than a round of ids further.
	Head uint64 `json:"head"`
	// Salt is in the marks of the offers that are on no page, and those lie beyond update Since.
	Salt  uint64 `json:"salt"`
	Since uint64 `json:"since"`
	// Marks says that the broker has yet to send again all that it gave to another folder's bridge, which may have marked it.
	Marks bool `json:"marks,omitzero"`
}

type pageHead struct {
	Serial, Counter, After uint64
	// Accepted is how many of its messages, from the first, need no more sending.
	Accepted       uint16
	Lane, NameSize uint8
}

// entry is what a page says of a delivery.
type entry struct {
	check    uint32 // the end of its hash
	offer    bridge.Offer
	accepted bool
}

// page has no publisher if its messages were published under offers that nobody needs again.
type page struct {
	pageHead
	name, publisher string
	lines           []line
	size            int // of those, at most
	// highest is its highest place. It is of no more use once the broker has let that go.
	highest uint64
	changed bool
}

// line is a message with the offer that it had when it was put on a page.
type line struct {
	*bridge.Message
	offer bridge.Offer
}

func (p *page) add(m *bridge.Message, offer bridge.Offer) {
	p.lines, p.highest, p.changed = append(p.lines, line{m, offer}), max(p.highest, m.Place), true
	p.size += len(p.appendLine(make([]byte, 0, largestEntry), len(p.lines)-1))
}

func (p *page) takes(offer bridge.Offer, room int) bool {
	return (p.publisher == "" || offer.Counter == p.Counter+uint64(len(p.lines))) && pageHeadSize+len(p.publisher)+p.size+largestEntry <= room
}

// appendLine leaves out the turn and the mark of an offer that nobody will make again.
func (p *page) appendLine(out []byte, i int) []byte {
	l := p.lines[i]
	place, turn, isMarked := l.Place, l.offer.Turn<<1, l.offer.Ahead && i >= int(p.Accepted)
	if i > 0 {
		place -= p.lines[i-1].Place
	}
	if i > int(p.Accepted) {
		turn -= p.lines[i-1].offer.Turn << 1
	}
	if isMarked {
		turn |= 1
	}
	if out = binary.AppendVarint(out, int64(place)); i >= int(p.Accepted) {
		out = binary.AppendVarint(out, int64(turn))
	}
	if out = binary.BigEndian.AppendUint32(out, uint32(l.Delivery.Hash)); isMarked {
		out = binary.BigEndian.AppendUint64(out, l.offer.Mark)
	}
	return out
}

func (p *page) encode() []byte {
	out, _ := binary.Append(nil, binary.BigEndian, &p.pageHead) // its size is fixed
	out = append(out, p.publisher...)
	for i := range p.lines {
		out = p.appendLine(out, i)
	}
	return out
}

var (
	pageHeadSize  = binary.Size(pageHead{})
	publisherName = regexp.MustCompile(`^[[:graph:]]+$`)
)

// decodePage stops at what no bridge would have written, since any client of the broker may publish there.
func decodePage(data []byte) (serial uint64, entries map[uint64]entry) {
	var head pageHead
	size, err := binary.Decode(data, binary.BigEndian, &head)
	if err != nil || len(data) < size+int(head.NameSize) || head.Lane >= bridge.LaneCount {
		return 0, nil
	}
	offer := bridge.Offer{Lane: head.Lane, Publisher: string(data[size:][:head.NameSize]), Counter: head.Counter, After: head.After}
	isSeries := offer.Counter > 0 && offer.Counter < 1<<62 && publisherName.MatchString(offer.Publisher)
	data, entries = data[size+int(head.NameSize):], map[uint64]entry{}
	for i, place := 0, uint64(0); isSeries || i < int(head.Accepted); i, offer.Counter = i+1, offer.Counter+1 {
		step, first := binary.Varint(data)
		turn, second := binary.Varint(data[max(first, 0):])
		if i < int(head.Accepted) {
			turn, second = 0, 0
		} else if second <= 0 {
			break
		}
		end := first + second + 4 + 8*int(turn&1)
		if first <= 0 || end > len(data) {
			break
		}
		if place, offer.Turn, offer.Ahead, offer.Mark = place+uint64(step), offer.Turn+uint64(turn>>1), turn&1 == 1, 0; offer.Ahead {
			offer.Mark = binary.BigEndian.Uint64(data[end-8:])
		}
		entries[place], data = entry{binary.BigEndian.Uint32(data[first+second:]), offer, i < int(head.Accepted)}, data[end:]
	}
	return head.Serial, entries
}

// legacy is what earlier connections have left with the broker.
type legacy struct {
	summary
	entries map[uint64]entry  // by place
	pages   map[string]uint64 // the highest place of each
	serial  uint64            // the highest of any
}

func readLegacy(notes map[string][]byte) legacy {
	l := legacy{entries: map[uint64]entry{}, pages: map[string]uint64{}}
	if json.Unmarshal(notes[summaryName], &l.summary) != nil || l.Format != notesFormat {
		l.summary = convertSummary(notes[summaryName])
	}
	serials := map[uint64]uint64{}
	for name, content := range notes {
		decode := decodePage
		if name == summaryName {
			continue
		} else if !strings.HasPrefix(name, pagePrefix) {
			decode = convertPage
		}
		serial, entries := decode(content)
		l.pages[name], l.serial = 0, max(l.serial, serial)
		for place, e := range entries {
			if l.pages[name] = max(l.pages[name], place); serial >= serials[place] && l.Head > 0 {
				l.entries[place], serials[place] = e, serial
			}
		}
	}
	return l
}

// entryOf is zero if no page tells of the message.
func (l *legacy) entryOf(m *bridge.Message) entry {
	if e := l.entries[m.Place]; e.check == uint32(m.Delivery.Hash) {
		return e
	}
	return entry{}
}

// publishedAfter is the update beyond which a repeat lies, if another bridge has published it.
func (l *legacy) publishedAfter(m *bridge.Message) uint64 {
	if e := l.entryOf(m); e != (entry{}) {
		return e.offer.After
	} else if l.Format == notesFormat {
		return l.Since
	}
	return math.MaxUint64
}
