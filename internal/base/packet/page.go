package packet

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Page is a post's table of the latest update of each subject, for one range of subjects. It starts a block, and ends in that block.
// The range runs from just past After to the last entry's subject, so a page that is cut short at any packet is still true.
type Page struct {
	After string
	// Through counts the packets that the table had taken in. An update's number would not do, since subjects expire between updates.
	Through uint64
	// Updates counts those that end in them. It is 0 in the pages of earlier releases.
	Updates uint64
	// Partial says that the table was made across a hole.
	Partial bool
	// Holes is then a checksum of the packets that it lacked, or 0 if that is not known.
	Holes uint32
	// Entries are in the order of their subjects.
	Entries []Entry
	// Last says that the range runs on past every subject.
	Last bool
}

// Entry is a labelled update, and its number in the stream. Its Origin is its first place, even if it is not recovered. An Early one has no publisher or counter.
type Entry struct {
	Record
	Seq uint64
}

// Where pages lie. Any other block starts with one only if the block before does.
const (
	// PageGap divides the numbers of the packets that start a page, unless no subject has a value there.
	PageGap = 16 * BlockSize
	// PageSlot divides those that may start one.
	PageSlot = 4 * BlockSize
)

// A page is packed as the updates of pagePublisher would be: a head, the entries, and an end if it is the last.
var pagePublisher = Publisher([]byte("tidecast's pages"))

// The first byte of each.
const (
	pageHead = iota
	pageEntry
	pageEnd
	// pageCoded starts an entry that is coded. The low bits say which fields differ from those of the last such.
	pageCoded                       = 1 << 7
	newFlags, newPublisher, newTerm = 1, 2, 4
)

// The flags of a head.
const (
	headPartial = 1 << iota
	headHoles
	headUpdates
)

// PageWriter makes one page, a packet at a time. Its packer must make no other packet until Stop.
type PageWriter struct {
	// Entries counts those that are whole. Done says that the end is too.
	Entries int
	Done    bool

	packer *Packer
	next   func() (Entry, bool)
	body   Record
	packed int
	coded  Entry // the last that was
}

// StartPage begins a page with that head. next gives each entry once the one before is whole, and false at the table's end.
// If it is nil the page has an empty range.
func (p *Packer) StartPage(head Page, next func() (Entry, bool)) *PageWriter {
	body := []byte{pageHead, flagIf(head.Partial, headPartial) | flagIf(head.Holes != 0, headHoles) | flagIf(head.Updates > 0, headUpdates)}
	if head.Holes != 0 {
		body = binary.BigEndian.AppendUint32(body, head.Holes)
	}
	if head.Updates > 0 {
		body = binary.AppendUvarint(body, head.Updates)
	}
	body = append(binary.AppendUvarint(body, head.Through), head.After...)
	return &PageWriter{packer: p, next: next, body: Record{Publisher: pagePublisher, Counter: 1, Body: body}}
}

// Packet returns packet n, unsigned, which follows that many updates. The page's first must start a block, and its last be in that block.
func (w *PageWriter) Packet(n, before uint64, mayCompress bool) []byte {
	for w.packer.start(n, before, skipPage); !w.Done; w.advance(mayCompress && w.packer.capacity >= leastCompressed) {
		taken, whole := w.packer.Add(w.body, w.packed, false)
		if w.packed += taken; !whole {
			break
		}
	}
	w.packer.Close()
	return w.packer.Append(nil)
}

// advance follows a body that is whole.
func (w *PageWriter) advance(mayCompress bool) {
	kind := w.body.Body[0]
	w.Entries += int(flagIf(kind == pageEntry || kind >= pageCoded, 1))
	if w.Done = kind == pageEnd || w.next == nil; w.Done {
		return
	}
	body := append(w.body.Body[:0], pageEnd)
	if e, more := w.next(); more {
		// A report with no stamp may have rivals after it, which are other updates.
		if label, _, _ := e.CutLabel(); mayCompress && (label.Sender == "" || label.IsTry()) && e.mayShrink() {
			body = w.appendCoded(body[:0], e)
		} else {
			body = AppendEntry(append(body[:0], pageEntry), e)
		}
	}
	w.body.Counter, w.body.Body, w.packed = w.body.Counter+1, body, 0
}

// Stop ends the page after its latest packet.
func (w *PageWriter) Stop() {
	w.packer.begun = slices.DeleteFunc(w.packer.begun, func(u begunUpdate) bool { return u.publisher == pagePublisher })
}

// Page reads the page that starts the block at packet start, as far as the source has its packets without a gap. It reports whether there is one.
func (r *Reader) Page(from Source, start uint64) (page Page, found bool) {
	asUpdates := func(n uint64) []byte {
		raw := bytes.Clone(from(n))
		if p, err := Parse(raw); err != nil || !p.Page || BlockStart(n) != start {
			return nil
		}
		afterTerm(raw)[timeSize] &^= skipPage >> 16
		return raw
	}
	var coded Entry
	for n := start; ; n++ {
		p, err := Parse(asUpdates(n))
		if err != nil {
			return page, found
		}
		for _, end := range p.Ends() {
			record, _, ok := r.Update(asUpdates, n, p, end)
			if ok && len(record.Body) > 0 && record.Body[0] >= pageCoded {
				ok = r.readCoded(p.Book, &coded, record.Body)
				record.Body = AppendEntry([]byte{pageEntry}, coded)
			}
			if !ok || !page.read(record.Body, !found) {
				return page, found
			}
			found = true
		}
	}
}

// read takes in the page's next body, and reports whether that was sound.
func (page *Page) read(body []byte, first bool) bool {
	in, next := fields{rest: body}, *page
	switch kind := in.fixed(1); {
	case first != (kind == pageHead) || kind > pageEnd || page.Last:
		return false
	case kind == pageHead:
		flags := in.fixed(1)
		if flags&headHoles != 0 {
			next.Holes = uint32(in.fixed(4))
		}
		if flags&headUpdates != 0 {
			next.Updates = in.number()
		}
		next.Partial, next.Through = flags&headPartial != 0, in.number()
		next.After = string(in.rest)
	case kind == pageEntry:
		e, sound := ParseEntry(in.rest)
		next.Entries, in.short = append(next.Entries, e), !sound
	default:
		next.Last = true
	}
	if !in.short {
		*page = next
	}
	return !in.short
}

// entryUnjudged is a flag that entries had no use for, and that earlier releases ignore.
const entryUnjudged = recordGap

func (e *Entry) entryFlags() byte {
	return e.flags() | flagIf(!e.Early, recordNamed) | flagIf(e.Unjudged, entryUnjudged)
}

func (e *Entry) setEntryFlags(flags byte) {
	e.setFlags(flags)
	e.Early, e.Unjudged = flags&recordNamed == 0, flags&entryUnjudged != 0
}

// AppendEntry writes one of a page's Entries.
func AppendEntry(to []byte, e Entry) []byte {
	if to = append(to, e.entryFlags()); !e.Early {
		to = binary.AppendUvarint(append(to, e.Publisher[:]...), e.Counter)
	}
	if to = appendTime(appendOrigin(to, e.Origin), e.Time); e.Recovered {
		to = binary.AppendUvarint(to, e.Seq)
	}
	return append(to, e.Body...)
}

// ParseEntry undoes AppendEntry. The body shares raw's memory.
func ParseEntry(raw []byte) (e Entry, sound bool) {
	in := fields{rest: raw}
	if e.setEntryFlags(byte(in.fixed(1))); !e.Early {
		copy(e.Publisher[:], in.bytes(uint64(len(e.Publisher))))
		e.Counter = in.number()
	}
	if e.Origin, e.Time = in.origin(), timeOf(in.fixed(timeSize)); e.Recovered {
		e.Seq = in.number()
	}
	e.Body = in.rest
	return e, !in.short
}
