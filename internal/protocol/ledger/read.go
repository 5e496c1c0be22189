package ledger

import (
	"errors"
	"fmt"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
)

// maxReadBytes ends a Read early, so that a reader cannot hold up the node's loop.
const maxReadBytes = 256 << 10

// ErrOtherSite means that a cursor belongs to another site's stream.
var ErrOtherSite = errors.New("the cursor is from another site")

// StrandedError means that a cursor is on a branch which the stream has left.
type StrandedError struct {
	// Resume is the last update that the branch and the stream share. What the branch accepted after
	// that comes again, under new numbers.
	Resume Cursor
}

func (e *StrandedError) Error() string {
	if e.Resume.Seq == 0 {
		return "the cursor is on a stranded branch, and this node knows of no update that the stream shares with it"
	}
	return fmt.Sprintf("the cursor is on a stranded branch; the stream parted from it after update %d", e.Resume.Seq)
}

// TrimmedError means that the quota has deleted what a reader asks for.
type TrimmedError struct {
	First uint64 // the first update that the node still holds
}

func (e *TrimmedError) Error() string {
	return fmt.Sprintf("this node's quota has trimmed the updates before %d", e.First)
}

// reading is how far readers may go, in the node's term.
type reading struct {
	// held counts packets that have all been in the log. Damage or a full disk may since have taken some.
	held uint64
	// packets is the lesser of held and the mark, and updates is how many end in them.
	packets, updates uint64
	// bookmarks save readers who keep up from searching the log.
	bookmarks [8]bookmark
	oldest    int
}

// bookmark says that the update after seq starts in that packet or a later one.
type bookmark struct{ seq, packet uint64 }

// deliver lets readers have what is both held and marked.
func (l *Ledger) deliver() {
	r := &l.reading
	r.held = l.log.Missing(r.held)
	if packets := min(r.held, l.mark.packets); packets > r.packets {
		if p, ok := l.parsed(packets - 1); ok {
			r.packets, r.updates = packets, p.Through()
		}
	}
}

// Delivered is the number of the last update that Read can return.
func (l *Ledger) Delivered() uint64 { return l.reading.updates }

// cursorAt is the cursor of update seq in the node's history.
func (l *Ledger) cursorAt(seq uint64) Cursor {
	return Cursor{l.me.Site, l.term.AtUpdate(seq).ID(), seq}
}

// Read appends up to limit updates that follow after. It returns none while the node is behind the
// cursor or repairing what follows it. Its errors are *StrandedError, *TrimmedError and ErrOtherSite.
func (l *Ledger) Read(after Cursor, limit int, into []Update) ([]Update, error) {
	if after.Site != l.me.Site && after.Site != [16]byte{} {
		return into, ErrOtherSite
	}
	if l.term == nil || after.Term.After(l.term.Term) {
		return into, nil
	}
	if after.Term != l.term.Term && !after.Term.IsZero() {
		term := l.facts.terms.Find(after.Term)
		if term == nil && !l.Informed() {
			return into, nil // its opening may be on the way, and spare the reader a start from update 1
		}
		if shared := lineage.Share(term, l.term).Updates; after.Seq > shared {
			return into, &StrandedError{l.cursorAt(shared)}
		}
	}
	r := &l.reading
	if after.Seq >= r.updates || limit <= 0 {
		return into, nil
	}
	place := l.bookmark(after.Seq)
	if place.packet < l.log.Trimmed() {
		return into, l.trimmed()
	}
	last := after.Seq + min(uint64(limit), r.updates-after.Seq)
	var assembler packet.Assembler
	for n, size := place.packet, 0; place.seq < last && size < maxReadBytes; n++ {
		p, err := packet.Parse(l.log.Read(n, nil))
		if err != nil {
			break
		}
		for seq, record := range assembler.Updates(p) {
			if seq > place.seq+1 {
				return into, nil
			}
			if seq > last {
				place.packet = n
				break
			}
			if seq > place.seq {
				into = append(into, Update{Cursor{l.me.Site, p.Term, seq}, record.Body, record.Recovered, l.originOf(record)})
				*place, size = bookmark{seq, n + 1}, size+len(record.Body)
				if p.Unfinished {
					place.packet = n
				}
			}
		}
	}
	return into, nil
}

// bookmark returns the bookmark for seq, and makes one if need be.
func (l *Ledger) bookmark(seq uint64) *bookmark {
	r := &l.reading
	for i := range r.bookmarks {
		if b := &r.bookmarks[i]; b.seq == seq && l.log.Has(b.packet) {
			return b
		}
	}
	r.oldest = (r.oldest + 1) % len(r.bookmarks)
	r.bookmarks[r.oldest] = bookmark{seq, l.search(seq)}
	return &r.bookmarks[r.oldest]
}

// search returns the packet where the update after seq starts. If that is not held, it returns one
// from which a reader meets the hole first.
func (l *Ledger) search(seq uint64) (start uint64) {
	for low, high := uint64(0), l.reading.packets; low < high; {
		middle := low + (high-low)/2
		n, ok := l.log.NextHeld(middle)
		if !ok || n >= high {
			high = middle
			continue
		}
		p, ok := l.parsed(n)
		switch {
		case ok && p.Before > seq:
			high = middle
		case ok && p.Before == seq:
			start, low = n-p.Back, n+1
		case ok:
			start, low = n, n+1
		case l.log.Has(n):
			return start // signed by a post that writes a newer format
		}
	}
	return start
}

func (l *Ledger) trimmed() error {
	n, _ := l.log.NextHeld(l.log.Trimmed())
	p, _ := l.parsed(n)
	if p.Back > 0 {
		return &TrimmedError{p.Before + 2}
	}
	return &TrimmedError{p.Before + 1}
}
