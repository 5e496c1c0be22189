package cotout

import (
	"context"
	"slices"

	"tidecast"
)

// noteAcknowledged asks this tablet's own node what its crew has read, here or in any other program.
func (c *courier) noteAcknowledged(ctx context.Context, p *picture) {
	if places, err := c.node.Acknowledgements(ctx); err == nil { // otherwise an order is served again, which is safe
		p.noteAcknowledged(places)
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
	w.read = w.read || w.urgent && w.IsChat() && slices.Contains(p.acknowledged, w.place)
}
