package packet

import (
	"bytes"
	"iter"
	"slices"
)

// Page is a post's table of the latest update of each subject, for one range of subjects. It starts a block, and ends in that block.
// The range runs from just past After to the last entry's subject, so a page that is cut short at any packet is still true.
type Page struct {
	After string
	// Through is the last update that the table had taken in.
	Through Origin
	// Partial says that the table was made across a hole.
	Partial bool
	// Entries are labelled updates, in the order of their subjects. Each has its place as its Origin, and no publisher or counter.
	Entries []Record
	// Last says that the range runs on past every subject.
	Last bool
}

// A page is packed as the updates of pagePublisher would be: a head, the entries, and an end if it is the last.
var pagePublisher = Publisher([]byte("tidecast's pages"))

// The first byte of each.
const (
	pageHead = iota
	pageEntry
	pageEnd
)

// bodies yields what is packed, and how many entries are whole after each.
func (page Page) bodies(yield func(body []byte, entries int) bool) {
	more := yield(append(appendOrigin([]byte{pageHead, flagIf(page.Partial, 1)}, page.Through), page.After...), 0)
	for i := 0; more && i < len(page.Entries); i++ {
		e := &page.Entries[i]
		more = yield(append(appendTime(appendOrigin([]byte{pageEntry, e.flags()}, e.Origin), e.Time), e.Body...), i+1)
	}
	if more && page.Last {
		yield([]byte{pageEnd}, len(page.Entries))
	}
}

// Page yields a page's packets, unsigned, and how many of its entries are whole with each. They start the block at packet n, which follows
// the last, after that many updates. It stops at the block's end, and the caller may stop sooner.
func (p *Packer) Page(n, before uint64, page Page, mayCompress bool) iter.Seq2[[]byte, int] {
	return func(yield func([]byte, int) bool) {
		defer func() {
			p.begun, p.closed = slices.DeleteFunc(p.begun, func(u begunUpdate) bool { return u.publisher == pagePublisher }), true
		}()
		p.start(n, before, skipPage)
		r, done := Record{Publisher: pagePublisher}, 0
		for body, entries := range page.bodies {
			r.Counter, r.Body = r.Counter+1, body
			for packed := 0; ; p.start(p.number+1, before, skipPage) {
				taken, whole := p.Add(r, packed, mayCompress)
				if packed += taken; whole {
					break
				}
				if !yield(p.Append(nil), done) || EndsBlock(p.number) {
					return
				}
			}
			done = entries
		}
		yield(p.Append(nil), done)
	}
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
	for n := start; ; n++ {
		p, err := Parse(asUpdates(n))
		if err != nil {
			return page, found
		}
		for _, end := range p.Ends() {
			record, _, ok := r.Update(asUpdates, n, p, end)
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
		next.Partial, next.Through = in.fixed(1)&1 != 0, in.origin()
		next.After = string(in.rest)
	case kind == pageEntry:
		var e Record
		e.setFlags(byte(in.fixed(1)))
		e.Origin, e.Time = in.origin(), timeOf(in.fixed(timeSize))
		e.Body = in.rest
		next.Entries = append(next.Entries, e)
	default:
		next.Last = true
	}
	if !in.short {
		*page = next
	}
	return !in.short
}
