package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/backlog"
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

// GapError means that the updates after a cursor are lost: neither the post nor any node in reach holds them.
type GapError struct {
	// Resume is the cursor from which the node can go on. Another gap may follow.
	Resume Cursor
}

func (e *GapError) Error() string {
	return fmt.Sprintf("this node does not have the updates before %d", e.Resume.Seq+1)
}

// reading is how far readers may go, in the node's term.
type reading struct {
	// packets is how far the live run is marked, and updates is how many end in them.
	packets, updates uint64
	// bookmarks save readers who keep up from searching the log.
	bookmarks [16]bookmark
	oldest    int
	// bodies expands each block once, for all readers.
	bodies packet.Reader
}

// bookmark says that the update after seq ends in that packet or a later one.
type bookmark struct{ seq, packet uint64 }

// deliver lets readers have what is both held and marked.
func (l *replica) deliver(now time.Duration) {
	l.followHistory(now)
	l.deliverUpTo(l.frontier())
}

// deliverUpTo moves readers' end on to a packet within the frontier, if the one before it is held.
func (l *replica) deliverUpTo(end uint64) {
	r := &l.reading
	if packets := min(end, l.mark.packets); packets > r.packets {
		if p, ok := l.parsed(packets - 1); ok {
			r.packets, r.updates = packets, p.Through()
		}
	}
}

// Delivered is the number of the last update that Read can return.
func (l *replica) Delivered() uint64 { return l.reading.updates }

// cursorAt is the cursor of update seq in the node's history.
func (l *replica) cursorAt(seq uint64) Cursor {
	return Cursor{l.me.Site, l.term.AtUpdate(seq).ID(), seq}
}

// Read appends up to limit updates that follow after. It returns none while the node is behind the
// cursor or fetching what follows it. Its errors are *StrandedError, *GapError and ErrOtherSite.
func (l *replica) Read(after Cursor, limit int, into []Update) ([]Update, error) {
	if after.Site != l.me.Site && after.Site != [16]byte{} {
		return into, ErrOtherSite
	}
	if l.term == nil || after.Term.After(l.term.Term) && !l.keys.Void(after.Term) {
		return into, nil
	}
	if after.Term != l.term.Term && !after.Term.IsZero() {
		term := l.facts.terms.Find(after.Term)
		if term == nil && !l.Informed() {
			return into, nil // its opening may be on the way, and spare the reader a start from update 1
		}
		if shared := lineage.Share(term, l.term).Updates; after.Seq > shared {
			if l.SavingFacts() {
				return into, nil // after a crash now, the node would hand out the branch again
			}
			return into, &StrandedError{l.cursorAt(shared)}
		}
	}
	r := &l.reading
	if after.Seq >= r.updates || limit <= 0 {
		l.noteEnd(after.Seq)
		return into, nil
	}
	place := bookmark{after.Seq, l.placeOf(after.Seq)}
	into, gap := l.readFrom(&place, after.Seq+min(uint64(limit), r.updates-after.Seq), into)
	l.history.backlog.Advanced(after.Seq, place.seq, place.packet)
	if place.seq == r.updates {
		l.noteEnd(place.seq)
	}
	if gap != nil && l.history.backlog.Await(place.seq, *gap) && place.seq == after.Seq {
		return into, &GapError{l.cursorAt(gap.Resume)}
	}
	if place.seq == after.Seq {
		return into, nil
	}
	if !slices.Contains(r.bookmarks[:], place) {
		r.oldest = (r.oldest + 1) % len(r.bookmarks)
		r.bookmarks[r.oldest] = place
	}
	return into, nil
}

// noteEnd takes note of a reader that has all there is. It wants the live stream, unless it stands before a jump.
func (l *replica) noteEnd(seq uint64) {
	b, r := l.history.backlog, &l.reading
	if r.packets >= b.Passed() {
		b.Live(r.packets)
	}
	if seq == r.updates && l.Behind() {
		b.Await(seq, backlog.Gap{From: r.packets, To: r.packets, Before: seq, Resume: seq})
	}
}

// Behind reports that readers are held back from much that is accepted. They should then ask again several times a
// second, as they must in a gap, since that is how the node knows what to fetch first.
func (l *replica) Behind() bool {
	return l.reading.packets < l.history.backlog.Passed() || l.reading.packets+backlog.ShortGap < l.mark.packets
}

// readFrom appends the updates from place up to last, and moves place past them. It returns any gap that stops it.
func (l *replica) readFrom(place *bookmark, last uint64, into []Update) ([]Update, *backlog.Gap) {
	for n, size := place.packet, 0; place.seq < last && size < maxReadBytes; n++ {
		p, err := packet.Parse(l.stored(n))
		if err != nil {
			next, resume := l.pastGap(n, n, place.seq)
			if resume != place.seq || next >= l.reading.packets {
				return into, l.gapAt(place.seq, n, next, resume)
			}
			n = next - 1 // no update ended in it
			continue
		}
		for seq, end := range p.Ends() {
			if seq <= place.seq {
				continue
			}
			if place.packet = n; seq > min(last, place.seq+1) {
				return into, nil
			}
			record, lacking, ok := l.reading.bodies.Update(l.stored, n, p, end)
			if !ok {
				next, resume := l.pastGap(lacking, n, place.seq)
				return into, l.gapAt(place.seq, lacking, next, max(resume, seq))
			}
			into = append(into, l.update(p, seq, record))
			place.seq, size = seq, size+len(record.Body)
		}
		place.packet = n + 1
	}
	return into, nil
}

// stored is readable as a packet.Source.
func (l *replica) stored(n uint64) []byte { return l.history.backlog.Packet(n, nil) }

// pastGap returns the first packet held after a hole, and the last update that the hole keeps from a reader
// who has had update seq and stands at packet n.
func (l *replica) pastGap(hole, n, seq uint64) (next, resume uint64) {
	for next, ok := l.nextReadable(hole + 1); ok && next < l.reading.packets; next, ok = l.nextReadable(next + 1) {
		if resume, ok := l.resumeAt(max(n, next), seq); ok {
			return next, resume
		}
	}
	return l.reading.packets, l.reading.updates
}

// resumeAt is the number of the update before the first after seq that ends from packet n on, and can be read.
// That may be some way on, since the rest of a compressed block needs its start. It looks no further than the next hole.
func (l *replica) resumeAt(n, seq uint64) (resume uint64, held bool) {
	for resume = seq; n < l.reading.packets; n++ {
		p, err := packet.Parse(l.stored(n))
		if err != nil {
			break
		}
		resume, held = max(resume, p.Before), true
		for number, end := range p.Ends() {
			if number <= resume {
				continue
			}
			if _, _, ok := l.reading.bodies.Update(l.stored, n, p, end); ok {
				return resume, true
			}
			resume = number
		}
	}
	return resume, held
}

// gapAt describes the gap from packet n up to next, which the reader that has had update seq has met.
func (l *replica) gapAt(seq, n, next, resume uint64) *backlog.Gap {
	gap := &backlog.Gap{From: n, To: next, Before: seq, Resume: resume}
	if n == 0 {
		gap.Before = 0
	} else if p, ok := l.readable(n - 1); ok {
		gap.Before = p.Through()
	}
	return gap
}

// readable is parsed, but also finds what has been fetched for readers alone.
func (l *replica) readable(n uint64) (packet.Packet, bool) {
	raw := l.history.backlog.Packet(n, l.scratch[:0])
	if raw != nil {
		l.scratch = raw
	}
	p, err := packet.Parse(raw)
	return p, err == nil
}

func (l *replica) nextReadable(from uint64) (uint64, bool) {
	first, end := l.history.backlog.Run(from)
	return first, first < end
}

// placeOf is search, which readers who keep up are spared.
func (l *replica) placeOf(seq uint64) uint64 {
	for _, b := range l.reading.bookmarks {
		if b.seq == seq && seq > 0 {
			return b.packet
		}
	}
	return l.search(seq)
}

// search returns the packet where the update after seq ends. If that is not held, it returns one
// from which a reader meets the hole first.
func (l *replica) search(seq uint64) (start uint64) {
	for low, high := uint64(0), l.reading.packets; low < high; {
		middle := low + (high-low)/2
		n, ok := l.nextReadable(middle)
		if !ok || n >= high {
			high = middle
			continue
		}
		p, ok := l.readable(n)
		switch {
		case ok && p.Before > seq:
			high = middle
		case ok:
			start, low = n, n+1
		case l.history.backlog.Has(n, n+1):
			return start // signed by a post that writes a newer format
		}
	}
	return start
}

// update is the delivery of a record that ends in p.
func (l *replica) update(p packet.Packet, seq uint64, record packet.Record) Update {
	u := Update{Cursor: Cursor{l.me.Site, p.Term, seq}, Body: record.Body, Recovered: record.Recovered, Urgent: record.Urgent, Time: record.Time}
	if record.Origin.Seq > 0 {
		u.Origin = Cursor{l.me.Site, record.Origin.Term, record.Origin.Seq}
	}
	return u
}

// DeliveredPackets is how far the stream can be read here, and whether no gap lies behind that. What
// the node has shed is no gap, since it once had it or is not meant to.
func (l *replica) DeliveredPackets() (packets uint64, whole bool) {
	return l.reading.packets, l.log.Missing(l.log.Trimmed()) >= l.reading.packets
}
