package cotout

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
)

// mostEarlyReceipts are kept for orders that the picture has yet to read, as after a restart.
const mostEarlyReceipts = 1024

// noteAcknowledged asks this tablet's own node what its crew has read, here or in any other program.
func (c *courier) noteAcknowledged(ctx context.Context, p *picture) {
	if places, err := c.node.Acknowledgements(ctx); err == nil { // otherwise an order is served again, which is safe
		p.noteAcknowledged(places)
	}
	c.acknowledge(p)
}

func (c *courier) acknowledge(p *picture) {
	p.mu.Lock()
	read := p.justRead
	p.justRead = nil
	p.mu.Unlock()
	for _, order := range read {
		c.add(&errand{What: "Your acknowledgement of an order", Order: order})
	}
}

func (p *picture) noteAcknowledged(places []tidecast.Cursor) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.Equal(places, p.acknowledged) {
		return
	}
	p.acknowledged = places
	for _, t := range p.things {
		for _, w := range t.words {
			p.markIfRead(w)
		}
	}
}

func (p *picture) markIfRead(w *word) {
	if w.private != nil && slices.Contains(p.earlyReceipts, w.private.ID) {
		if p.markRead(w); w.sender == "" && p.readElsewhere.Before(w.mark) {
			p.readElsewhere = w.mark
		}
	}
	// The node cannot say whether a second copy was read, or only the first.
	w.read = w.read || w.urgent && w.IsChat() && w.mark.Again == 0 && slices.Contains(p.acknowledged, w.place)
}

func (p *picture) markRead(w *word) {
	if w.urgent && !w.read {
		p.justRead = append(p.justRead, w.cursor)
	}
	w.read = true
}

// noteRead takes a client's receipt for a private message, which is then not sent again. ATAK sends one for the last line of
// a conversation that the crew opens, and means all above it too.
func (p *picture) noteRead(client *watcher, id string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := slices.IndexFunc(client.unread, func(w *word) bool { return w.private.ID == id })
	for _, w := range client.unread[:last+1] {
		if w.private.From.UID == client.unread[last].private.From.UID {
			p.markRead(w)
		}
	}
	if client.unread = slices.DeleteFunc(client.unread, func(w *word) bool { return w.read }); last >= 0 {
		return
	}
	p.earlyReceipts = append(p.earlyReceipts[max(len(p.earlyReceipts)+1-mostEarlyReceipts, 0):], id)
	for _, t := range p.things {
		for _, w := range t.words {
			p.markIfRead(w)
		}
	}
}

const confirmAbove = "Reading this line acknowledges the orders above it."

// askForReceipts follows a receipt for a line that an earlier connection brought. Nothing here says which orders are above that
// line in the client's chat, and the client sends no other receipt unless it gets a new one.
func (p *picture) askForReceipts() {
	mayBeAbove := func(w *word) bool { return w.urgent && !w.read && w.sender == "" && w.mark.Before(p.readElsewhere) }
	for client := range p.watchers {
		if client.askedAbout != p.readElsewhere && slices.ContainsFunc(client.unread, mayBeAbove) {
			m := cot.Message{From: cot.Post, ID: fmt.Sprint(p.readElsewhere.Name, "-above-", p.readElsewhere.Seq), Text: confirmAbove, Time: time.Now()}
			client.askedAbout, client.unread = p.readElsewhere, append(client.unread, &word{private: &m})
			client.put(m.To(client.device))
		}
	}
}
