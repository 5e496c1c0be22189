package client

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/sleep"
)

const (
	// gatherTime is how long a stream goes unanswered before the client looks for a proxy, and stallTime is that once it has had answers.
	gatherTime, stallTime = 2 * time.Second, 10 * time.Second
	// batchBytes is small enough for a proxy to pass on before the first answer, after which nginx passes on no more.
	batchBytes = 128 << 10
)

var errGathered = errors.New("a proxy seems to pass on only whole requests, so updates now go in batches")

// watchForProxy ends a request that has no end, if it stalls behind a proxy. That may be holding all of it, or what came after the first answer.
func (p *pipeline) watchForProxy(c *Client) {
	for seen, stalled := int64(0), time.Duration(0); sleep.For(p.life, gatherTime); {
		if now := p.accepted.Load(); now > seen || p.owed.Load() == 0 {
			seen, stalled = now, 0
		} else if stalled += gatherTime; (seen == 0 || stalled == stallTime) && c.isBehindProxy(p.life) && p.accepted.Load() == seen {
			c.contact.gathers.Store(true)
			p.stop(errGathered)
		}
	}
}

// isBehindProxy goes by headers that a node never sends.
func (c *Client) isBehindProxy(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	answer, err := c.request(ctx, http.MethodGet, "/v1/status", nil)
	if err != nil {
		return false
	}
	defer func() { _ = answer.Body.Close() }()
	return answer.Header.Get("Server")+answer.Header.Get("Via") != ""
}

// exchangeInBatches is exchange with one whole request after another.
func (p *pipeline) exchangeInBatches(c *Client, from tidecast.Publisher) (tidecast.Outcome, error) {
	for {
		select {
		case <-p.life.Done():
			return tidecast.Outcome{}, c.unreachable(p.life, nil)
		case <-p.bodies.Ready():
		}
		for bodies := p.bodies.Take(nil); len(bodies) > 0; {
			batch, count := apiwire.AppendFrame(nil, bodies[0]), 1
			for ; count < len(bodies) && len(batch)+len(bodies[count]) <= batchBytes; count++ {
				batch = apiwire.AppendFrame(batch, bodies[count])
			}
			answer, err := c.open(p.life, http.MethodPost, streamPath(from), bytes.NewReader(batch))
			if err != nil {
				return tidecast.Outcome{}, err
			}
			if last, err := p.readOutcomes(c, answer, count); err != nil || last.Verdict != tidecast.Accepted {
				return last, err
			}
			bodies, from.Sent = bodies[count:], from.Sent+uint64(count)
		}
	}
}
