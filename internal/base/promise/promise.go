// Package promise states the figures of docs/operating/promises.md that nodes plan by.
package promise

import "time"

const (
	// Settle is how long after the site's last change the promises of rate and delay fall due.
	Settle = 60 * time.Second
	// ShortBacklog is the most backlog, in time at a tablet's max-flow, that must be gone by then.
	ShortBacklog = 45 * time.Second
	// Rate is the least share of the stream's rate that a reader must then get.
	Rate = 0.85
	// Delay is the most that an update may then take.
	Delay = 5 * time.Second
)
