package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/sleep"
)

const (
	maxBatchBytes   = 16 << 20
	maxBatchUpdates = 16384
	longestWait     = 365 * 24 * time.Hour
)

func bodyFormat(r *http.Request) apiwire.Format {
	return cmp.Or(apiwire.Format(r.URL.Query().Get("format")), apiwire.Lines)
}

func setRetryAfter(w http.ResponseWriter, o tidecast.Outcome) {
	if o.RetryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(o.RetryAfter.Seconds()))))
	}
}

// codeFor also sets Retry-After.
func codeFor(w http.ResponseWriter, o tidecast.Outcome) int {
	setRetryAfter(w, o)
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
	if err == nil && len(body) == 0 && !isSet(r, "remove") {
		err = errors.New("the request's body, which is the update, is empty")
	}
	batch, labelErr := batchOf(r, [][]byte{body})
	if err = cmp.Or(err, labelErr); err != nil {
		refuse(w, err)
		return
	}
	code, outcomes := s.publish(w, r, batch)
	reply(w, code, apiwire.NewOutcome(outcomes[0]))
}

func (s *Server) publishMany(w http.ResponseWriter, r *http.Request) {
	bodies, err := readBatch(r.Body, bodyFormat(r))
	if err == nil {
		err = shareOf(r).take(r.Context(), int64(len(bodies)*perUpdate))
	} else if !errors.Is(err, errStalled) { // the rest may be on its way
		refuseUnread(w, r, err)
		return
	}
	batch, labelErr := batchOf(r, bodies)
	if err = cmp.Or(err, labelErr); err != nil {
		refuse(w, err)
		return
	}
	code, outcomes := s.publish(w, r, batch)
	answers := make([]apiwire.Outcome, len(outcomes))
	for i, outcome := range outcomes {
		answers[i] = apiwire.NewOutcome(outcome)
	}
	reply(w, code, answers)
}

// publish makes one attempt for a client that can safely make another. For one without a key, it makes the others too.
func (s *Server) publish(w http.ResponseWriter, r *http.Request, batch tidecast.Batch) (code int, _ []tidecast.Outcome) {
	last := len(batch.Bodies) - 1
	if batch.Key, batch.New = idempotencyKey(w, r); !batch.New {
		batch.New = isSet(r, "new")
		outcomes, _ := s.node.PublishBatch(r.Context(), batch)
		return codeFor(w, outcomes[last]), outcomes
	}
	ctx, cancel := context.WithTimeoutCause(r.Context(), s.keylessPatience, errKeylessTime)
	defer cancel()
	outcomes, _ := s.node.PublishBatch(ctx, batch)
	batch.New = false
	taken := mayHaveTaken(outcomes[0])
	for taken && outcomes[last].RetryAfter > 0 && ctx.Err() == nil {
		sleep.For(ctx, outcomes[last].RetryAfter)
		again, _ := s.node.PublishBatch(ctx, batch)
		for i, o := range again {
			if outcomes[i].Verdict == tidecast.Unknown && o.Verdict == tidecast.Refused {
				o.Verdict = tidecast.Unknown // a refusal cannot take back an earlier attempt
			}
			if outcomes[i].Verdict != tidecast.Accepted {
				outcomes[i] = o
			}
		}
	}
	for i, o := range outcomes {
		o.Repeat = false // the earlier attempts were the node's own
		code, outcomes[i] = withoutKey(0, o, taken)
	}
	return cmp.Or(code, codeFor(w, outcomes[last])), outcomes
}

// reportWait hears how long the oldest update that a publisher still holds has waited.
func (s *Server) reportWait(r *http.Request) (any, error) {
	text := r.URL.Query().Get("waited_s")
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || !(seconds >= 0 && seconds <= longestWait.Seconds()) {
		return nil, refused{fmt.Errorf("waited_s is %.40q: want a number of seconds, from 0 to a year's", text)}
	}
	s.node.ReportWait(time.Duration(seconds * float64(time.Second)))
	return struct{}{}, nil
}

func readBatch(r io.Reader, format apiwire.Format) (bodies [][]byte, _ error) {
	if format == apiwire.Labelled {
		return nil, errors.New("format=labelled is for /v1/updates/stream")
	}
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
