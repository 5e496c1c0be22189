package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

const (
	// gatherTime is how long a stream goes unanswered before the client looks for a proxy.
	gatherTime = 2 * time.Second
	// batchBytes is small enough for a proxy to pass on before the first answer, after which nginx passes on no more.
	batchBytes = 128 << 10
)

var errGathered = errors.New("a proxy seems to pass on only whole requests, so updates now go in batches")

// openEndless starts a request that has no end, which a proxy may hold for ever or find too large.
func (p *pipeline) openEndless(c *Client, path string, request io.Reader) (io.ReadCloser, error) {
	unanswered, answered := context.WithCancel(p.life)
	look := time.AfterFunc(gatherTime, func() {
		if c.isBehindProxy(unanswered) && unanswered.Err() == nil {
			c.contact.gathers.Store(true)
			p.stop(errGathered)
		}
	})
	defer func() { look.Stop(); answered() }()
	answer, err := c.open(p.life, http.MethodPost, path, request)
	if foreign, _ := errors.AsType[foreignAnswer](err); foreign.code == http.StatusRequestEntityTooLarge {
		c.contact.gathers.Store(true)
		return nil, c.unreachable(p.life, errGathered)
	}
	return answer, err
}

// isBehindProxy goes by headers that a node never sends.
func (c *Client) isBehindProxy(ctx context.Context) bool {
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
