package offers

import (
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

// Bulk is where the parts of files wait, for as long as it takes, for room in packets that no other update wants.
type Bulk struct {
	// Paused keeps any more from beginning.
	Paused bool
	// Packed counts how much of packets they have taken, until the caller clears it.
	Packed float64

	// lines take turns, a part at a time. None is empty, and only the first's first part may have begun.
	lines [][]*ticket
	bytes int
}

// Waits reports that there are any.
func (b *Bulk) Waits() bool { return len(b.lines) > 0 }

// Ready is how many of their bytes may be packed now.
func (b *Bulk) Ready() int {
	if t := b.begun(); t != nil && b.Paused {
		return len(t.Body) - t.packed
	} else if b.Paused {
		return 0
	}
	return b.bytes
}

func (b *Bulk) begun() *ticket {
	if b.Waits() && (b.lines[0][0].packed > 0 || b.lines[0][0].hurried) {
		return b.lines[0][0]
	}
	return nil
}

// hurry has a part, if t is one, wait for spare room no longer. Any that has begun must end first.
func (b *Bulk) hurry(t *ticket) {
	at := slices.IndexFunc(b.lines, func(line []*ticket) bool { return slices.Contains(line, t) })
	if at < 0 {
		return
	}
	if b.begun() == nil {
		b.lines[0], b.lines[at] = b.lines[at], b.lines[0]
		b.lines[0] = slices.Insert(without(b.lines[0], t), 0, t)
	}
	b.lines[0][0].hurried = true
}

func (b *Bulk) add(t *ticket) {
	b.bytes += len(t.Body) - t.packed
	if at := slices.IndexFunc(b.lines, func(line []*ticket) bool { return line[0].line == t.line }); at >= 0 {
		b.lines[at] = append(b.lines[at], t)
	} else {
		b.lines = append(b.lines, []*ticket{t})
	}
}

// nextPiece is the ticket whose bytes go next into packet n, or nil. A part that has begun must end within longestSpread, as any update must.
func (d *Desk) nextPiece(n uint64) *ticket {
	if t := d.Bulk.begun(); t != nil && (t.hurried && !d.HasUrgent() || t.packed > 0 && t.isLate(n)) {
		return t
	}
	if t := d.next(n); t != nil || d.Bulk.Ready() == 0 {
		return t
	}
	return d.Bulk.lines[0][0]
}

// tookPart is took and, if the part has ended, unqueue.
func (d *Desk) tookPart(t *ticket, bytes int, used float64) {
	b := &d.Bulk
	b.Packed += used / float64(d.capacity)
	if t.packed, b.bytes = t.packed+bytes, b.bytes-bytes; t.packed < len(t.Body) {
		return
	}
	d.byName.remove(t)
	rest := slices.Delete(b.lines[0], 0, 1)
	if b.lines = slices.Delete(b.lines, 0, 1); len(rest) > 0 {
		b.lines = append(b.lines, rest)
	}
}

// Withdraw refuses the parts of a line that have not begun. Another line may have shared one, and offers it again.
func (d *Desk) Withdraw(now time.Duration, line packet.Publisher) {
	d.refuseParts(now, "the part was withdrawn", func(t *ticket) bool { return t.line == line })
}

func (d *Desk) refuseParts(now time.Duration, reason string, chosen func(*ticket) bool) {
	all := slices.Concat(d.Bulk.lines...)
	d.Bulk.lines, d.Bulk.bytes = nil, 0
	var refused []*ticket
	for _, t := range all {
		if t.packed == 0 && chosen(t) {
			d.byName.remove(t)
			refused = append(refused, t)
		} else {
			d.Bulk.add(t)
		}
	}
	for _, t := range refused {
		t.done(now, Outcome{Verdict: Refused, Reason: reason, RetryAfter: SlowRetry})
	}
}
