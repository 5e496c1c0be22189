package sim

import (
	"time"

	"tidecast/internal/lab/air"
	"tidecast/internal/lab/warm"
)

// While a worker runs one node, it fetches the next one's memory a little at a time. That changes no result.

const (
	// cachedNodes is about how many nodes a core keeps in its caches anyway.
	cachedNodes = 24
	// footprintLife is how long a node's footprint is used if its links stay the same.
	footprintLife = 10 * time.Second
	// usualArrivals is how many messages a node takes in a window, which is one from each link.
	usualArrivals = 4
)

// findFootprints notes where the nodes now have their memory. It is due each second.
func (c *crew) findFootprints() {
	if !c.fetchesAhead {
		return
	}
	c.each(func(h *host) {
		if h.footprintUntil <= h.now {
			h.footprint, h.footprintUntil = busy.Survey(h, h.footprint), h.now+footprintLife
		}
	})
}

// runHosts takes some hosts through their events before end.
func (w *worker) runHosts(hosts []*host, end time.Duration) {
	w.due = w.due[:0]
	for _, h := range hosts {
		if h.next() < end {
			w.due = append(w.due, h)
		}
	}
	for i, h := range w.due {
		if i == 0 {
			w.expect(h)
		}
		if w.finishFetching(h); i+1 < len(w.due) {
			w.expect(w.due[i+1])
		}
		h.worker = w
		h.run(end)
		h.footprint.Aim()
	}
}

func (w *worker) expect(h *host) {
	if !h.footprint.IsEmpty() {
		w.ahead = h.footprint.Begin()
		warm.Slice(h.nextArrivals())
	}
}

// fetchAhead is due a few times in each of a node's steps.
func (w *worker) fetchAhead() { w.ahead.Some() }

func (w *worker) finishFetching(h *host) {
	for i, arrivals := 0, h.nextArrivals(); !h.footprint.IsEmpty() && i < len(arrivals); i++ {
		warm.Slice(arrivals[i].Frame)
	}
	for w.ahead.Some() {
	}
}

func (h *host) nextArrivals() []air.Message {
	waiting := h.inbox.messages[h.inbox.head:]
	return waiting[:min(len(waiting), usualArrivals)]
}
