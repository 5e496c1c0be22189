package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidecast"
)

// courier carries updates to one reader. While that keeps it waiting it holds ownBytes at most: the rest is on the shelf, or in the log.
type courier struct {
	shelf        *shelf
	send         func(piece []byte, isMidway bool) bool
	appendUpdate func([]byte, tidecast.Update) []byte
	// reread gives some of the updates that follow a cursor, as the reader had them.
	reread func(context.Context, tidecast.Cursor) ([]tidecast.Update, error)

	own []byte
}

// parcel is the text of a run of updates. Its ticket is zero until that is first made.
type parcel struct {
	ticket
	after, last tidecast.Cursor
	count       int
}

// rereadPatience is how long a parcel that is made again may keep others waiting, as for history that must be fetched anew.
const rereadPatience = 10 * time.Second

// Texts are made by a few readers at a time. One that finds no place among the packers lets go of its updates, and waits for a repacker's.
var (
	packers, repackers = make(chan struct{}, 6), make(chan struct{}, 4)
	scratches          = sync.Pool{New: func() any { return new([]byte) }}
)

// pack encodes the updates that follow after. The caller must then let go of them.
func (c *courier) pack(after tidecast.Cursor, updates []tidecast.Update) (parcels []parcel) {
	for len(updates) > 0 && len(updates[0].Body) < ownBytes/2 {
		whole := len(c.own)
		if c.own = c.appendUpdate(c.own, updates[0]); len(c.own) > ownBytes {
			c.own = append(make([]byte, 0, ownBytes), c.own[:whole]...)
			break
		}
		after, updates = updates[0].Cursor, updates[1:]
	}
	for len(updates) > 0 {
		// A large update goes alone, so that readers share its text however their batches were cut.
		count := slices.IndexFunc(updates, func(u tidecast.Update) bool { return len(u.Body) >= ownBytes })
		if count < 0 {
			count = len(updates)
		}
		count = max(count, 1)
		p := parcel{after: after, last: updates[count-1].Cursor, count: count}
		select {
		case packers <- struct{}{}:
			p.ticket = c.shelve(updates[:count])
			<-packers
		default:
		}
		parcels, after, updates = append(parcels, p), p.last, updates[count:]
	}
	return parcels
}

func (c *courier) shelve(updates []tidecast.Update) ticket {
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	*scratch = (*scratch)[:0]
	for _, update := range updates {
		*scratch = c.appendUpdate(*scratch, update)
	}
	return c.shelf.put(*scratch)
}

// deliver sends what pack has made, and reports whether the answer can go on.
func (c *courier) deliver(ctx context.Context, parcels []parcel) bool {
	ok := c.send(c.own, false)
	for _, p := range parcels {
		ok = ok && c.sendParcel(ctx, &p)
		c.shelf.release(p.ticket)
	}
	c.own = c.own[:0]
	return ok
}

func (c *courier) sendParcel(ctx context.Context, p *parcel) bool {
	c.own = slices.Grow(c.own[:0], ownBytes)
	for sent := 0; sent == 0 || sent < p.size; {
		piece := c.own[:c.shelf.copyFrom(p.ticket, sent, c.own[:ownBytes])]
		if sent += len(piece); len(piece) == 0 && !c.makeAgain(ctx, p) || len(piece) > 0 && !c.send(piece, sent < p.size) {
			return false
		}
	}
	return true
}

// makeAgain fails if the log no longer gives the same text, as after a branch. The reader then sees a break, and resumes.
func (c *courier) makeAgain(ctx context.Context, p *parcel) bool {
	repackers <- struct{}{}
	defer func() { <-repackers }()
	ctx, cancel := context.WithTimeout(ctx, rereadPatience)
	defer cancel()
	var updates []tidecast.Update
	for after := p.after; len(updates) < p.count; after = updates[len(updates)-1].Cursor {
		more, err := c.reread(ctx, after)
		if err != nil {
			return false
		}
		updates = append(updates, more...)
	}
	first := p.ticket
	p.ticket = c.shelve(updates[:p.count])
	return updates[p.count-1].Cursor == p.last && (first == ticket{} || first == p.ticket)
}
