package httpapi

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

const (
	maxBatchBytes   = 16 << 20
	maxBatchUpdates = tidecast.MaxWindow
	lingerTime      = time.Second
)

// idempotencyKey gives the request's key, or a fresh one, and echoes it so that any request can be retried.
func idempotencyKey(w http.ResponseWriter, r *http.Request) string {
	key := cmp.Or(r.Header.Get("Idempotency-Key"), rand.Text())
	w.Header().Set("Idempotency-Key", key)
	return key
}

func bodyFormat(r *http.Request) apiwire.Format {
	return cmp.Or(apiwire.Format(r.URL.Query().Get("format")), apiwire.Lines)
}

// codeFor also sets Retry-After.
func codeFor(w http.ResponseWriter, o tidecast.Outcome) int {
	if o.RetryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(o.RetryAfter.Seconds()))))
	}
	switch {
	case o.Verdict == tidecast.Accepted:
		return http.StatusOK
	case o.Verdict == tidecast.Unknown:
		return http.StatusGatewayTimeout
	case o.RetryAfter > 0:
		return http.StatusServiceUnavailable
	}
	return http.StatusConflict
}

func (s *Server) publishOne(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err == nil && len(body) == 0 {
		err = errors.New("the request's body, which is the update, is empty")
	}
	if err != nil {
		refuse(w, err)
		return
	}
	outcome, _ := s.node.Publish(r.Context(), idempotencyKey(w, r), body)
	reply(w, codeFor(w, outcome), apiwire.NewOutcome(outcome))
}

func (s *Server) publishMany(w http.ResponseWriter, r *http.Request) {
	bodies, err := readBatch(r.Body, bodyFormat(r))
	if err != nil {
		refuse(w, err)
		return
	}
	outcomes, _ := s.node.PublishMany(r.Context(), idempotencyKey(w, r), bodies)
	answers := make([]apiwire.Outcome, len(outcomes))
	for i, outcome := range outcomes {
		answers[i] = apiwire.NewOutcome(outcome)
	}
	reply(w, codeFor(w, outcomes[len(outcomes)-1]), answers)
}

func readBatch(r io.Reader, format apiwire.Format) (bodies [][]byte, _ error) {
	for body, err := range apiwire.ReadBodies(r, format) {
		if err != nil {
			return nil, err
		}
		if len(bodies) == maxBatchUpdates {
			return nil, fmt.Errorf("%w of %d updates: use /v1/updates/stream", errTooLarge, maxBatchUpdates)
		}
		bodies = append(bodies, body)
	}
	if len(bodies) == 0 {
		return nil, errors.New("the request holds no updates")
	}
	return bodies, nil
}

// publishStream answers each update with a line while it is still reading later ones.
func (s *Server) publishStream(w http.ResponseWriter, r *http.Request) {
	connection := http.NewResponseController(w)
	w.Header().Set("Connection", "close") // the body may be left half read
	from := tidecast.Publisher{Name: cmp.Or(r.URL.Query().Get("publisher"), r.Header.Get("Idempotency-Key"))}
	var err error
	if from.Sent, err = number(r, "sent", 0); err == nil && from.Sent > 0 && from.Name == "" {
		err = errors.New("sent needs the publisher that sent them")
	}
	if err = cmp.Or(err, connection.EnableFullDuplex()); err != nil {
		refuse(w, err)
		return
	}
	if from.Name == "" {
		from.Name = idempotencyKey(w, r)
	}
	w.Header().Set("Content-Type", apiwire.OutcomeLines)

	ctx := r.Context()
	bodies, readErr := apiwire.Feed(ctx, apiwire.ReadBodies(r.Body, bodyFormat(r)))
	// Closing on a client that is still sending would reset the connection, and lose it the last answer.
	defer func() {
		_ = connection.SetReadDeadline(time.Now().Add(lingerTime))
		for range bodies {
		}
		_, _ = io.Copy(io.Discard, r.Body)
	}()

	// Writes fail only if the client has gone, which ends ctx.
	answers, started := json.NewEncoder(w), false
	err = s.node.PublishStream(ctx, tidecast.Stream{
		Publisher: from, Bodies: bodies, Patience: -1,
		Report: func(a tidecast.Attempt) {
			if a.Verdict == tidecast.Accepted {
				_ = answers.Encode(apiwire.NewOutcome(a.Outcome))
				started = true
			}
		},
		Flush: func() {
			if started {
				_ = connection.Flush()
			}
		},
	})
	end := func(code int, last apiwire.Outcome) {
		if !started {
			w.WriteHeader(code)
		}
		_ = answers.Encode(last)
	}
	if setback, ok := errors.AsType[*tidecast.PublishError](err); ok {
		end(codeFor(w, setback.Outcome), apiwire.NewOutcome(setback.Outcome))
	} else if err != nil {
		closing := tidecast.Outcome{Verdict: tidecast.Unknown, Reason: err.Error(), RetryAfter: time.Second}
		end(codeFor(w, closing), apiwire.NewOutcome(closing))
	} else if readErr() != nil {
		end(refusal(readErr()))
	}
	_ = connection.Flush()
}
