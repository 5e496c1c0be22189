package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"tidecast/test/audit/history"
)

// streamWindow is the most updates that a stream leaves unanswered.
const streamWindow = 1024

// stream is a pipelined publisher of updates of 1,024 bytes: all text, or else each filling one packet.
type stream struct {
	*publisher
	gap time.Duration
	due time.Time

	mu       sync.Mutex
	accepted int
	open     []offer
}

func (p *publisher) stream(rate, text float64) {
	p.text = text
	s := &stream{publisher: p, gap: time.Duration(float64(time.Second) / rate)}
	p.insist(func() bool {
		s.request()
		return p.making.Err() != nil && len(s.open) == 0
	})
}

// request sends from the first open update, until an answer is not an acceptance or the publishers move.
func (s *stream) request() {
	node, sent, from := s.target(), s.m.now(), s.accepted
	ctx, stop := s.whileAt(s.m.ctx, node)
	body, pipe := io.Pipe()
	var writer sync.WaitGroup
	writer.Go(func() { _ = pipe.CloseWithError(s.write(ctx, pipe, node, from)) }) // always nil

	last := outcome{Verdict: history.Unknown}
	path := fmt.Sprintf("/v1/updates/stream?format=framed&publisher=%s&sent=%d&urgent=%v", s.name, from, s.urgent)
	if response, err := exchange(ctx, s.m.nodes[node].address(), path, body); err == nil {
		for answers := json.NewDecoder(response.Body); ; {
			var answer outcome
			if answers.Decode(&answer) != nil {
				break
			}
			if answer.Verdict != history.Accepted {
				last = answer
				break
			}
			s.settle(answer.attempt(node, sent))
		}
		stop()
		_ = response.Body.Close() // the request is over either way
	}
	stop()
	_ = body.Close() // always nil
	writer.Wait()
	if len(s.open) > 0 {
		s.m.ended(s.open[0], last.attempt(node, sent))
	}
}

// exchange sends a request while it reads the answer. It has its own connection, since http.Client does not report
// a dead one while the request's body is waiting for more.
func exchange(ctx context.Context, address, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, body)
	if err != nil {
		return nil, err
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	go func() { _ = request.Write(connection) }() // a broken connection shows in the answer
	return http.ReadResponse(bufio.NewReader(connection), request)
}

func (s *stream) settle(attempt history.Attempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) == 0 {
		s.m.surprise("%s got more answers than it sent updates", s.name)
		return
	}
	s.m.ended(s.open[0], attempt)
	s.open = s.open[1:]
	s.accepted++
}

func (s *stream) write(ctx context.Context, to io.Writer, node, next int) error {
	for ctx.Err() == nil && s.target() == node {
		o, ok := s.offer(next)
		switch {
		case ok:
			if _, err := to.Write(framed(o)); err != nil {
				return err
			}
			next++
		case s.making.Err() != nil:
			return nil
		default:
			sleep(ctx, 5*time.Millisecond)
		}
	}
	return ctx.Err()
}

// offer returns the stream's nth update, and makes it if it is due. At most a second's worth is made up after a wait.
func (s *stream) offer(n int) (offer, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n-s.accepted == len(s.open) && len(s.open) < streamWindow && s.making.Err() == nil && time.Since(s.due) > 0 {
		if time.Since(s.due) > time.Second {
			s.due = time.Now().Add(-time.Second)
		}
		s.due = s.due.Add(s.gap)
		s.open = append(s.open, s.m.newOffer(history.Update{Sequence: s.name, Size: 1024, Urgent: s.urgent}, s.text > 0, s.bytes))
	}
	if n < s.accepted || n-s.accepted >= len(s.open) {
		return offer{}, false
	}
	return s.open[n-s.accepted], true
}
